# N84: further malformed guard annotations were ignored

**Found by** an independent model that tested the fix of X2.

**Symptom.** Every token could read a query with `/* allow:` and the name on the next line, with `-- allow is_member only`, or
with `-- requires: _member`. The previous release refused the first form. Conversely, `-- Access comments, newest first` was
refused if a query was named `comments`.

**Cause.** The fix of X2 read each line alone, took a leading `_` for a separator, and judged by the next word only.

**Fix.** The name may be on a later line and start with punctuation. If it names a query that is used as a guard or has the form
of one, any text may follow. If it names another query and the sentence continues, a synonym of `allow` is prose.

That still took `-- requires members, see above` for prose. Now a comment that starts with a synonym is also refused if the name ends
its clause, or if the named query reads a claim. Only `access` without a colon is exempt, since it also describes what a query reads.
`protected`, `restricted`, `secured` and `only if` were added after a tester of the operator's tools pointed to them.

`-- access members, see above` was the last form. It is now refused if the named query reads a claim, its name ends the clause, and the rest
refers to another query or a requirement. `-- Access members, newest first` remains prose.

**Tests.** `sql/tests/guards.rs`, including `refuse_a_requirement_that_starts_with_access_and_has_no_colon`.

**Cost.** The recognition remains a heuristic. Prose such as `-- Requires issues, users` must be reworded if a query is named `issues`.
