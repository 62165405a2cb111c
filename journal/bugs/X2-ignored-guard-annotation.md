# X2: a malformed guard annotation was ignored

**Found by** an independent model that tested the clients.

**Symptom.** With a full-width colon, `/** allow: NAME */` or `-- allow = NAME`, `check` passed and every token could read
the rows.

**Cause.** The parser listed a few wrong forms, and took every other comment for prose.

**Fix.** Comments are normalized first, so full-width and zero-width characters give the same result as a clean line. Any
other comment in which `allow`, a misspelling or a synonym stands before a query's name is refused (`annotation.rs`). The
error belongs to the adjacent queries and not to the file: the other queries of a stored application with such a comment must
still compile.

**Tests.** `sql/tests/guards.rs`.

**Cost.** Prose such as `-- requires: is_member` on a query without that guard has to be reworded.
