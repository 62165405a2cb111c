# X9: a guard discloses its columns

**Found** by an independent model that tested suspected bugs. A guard `SELECT * FROM teams WHERE ...` could be run as a
query, which showed each public team's API key.

**Cause.** Every named statement was a query for clients, although the author of a guard chooses only whether it has a row.

**Fix.** A gateway refuses to run a statement that some `-- allow:` names, unless it selects only constants and parameters,
and `codegen` omits it. The names come from the text, so a guard stays hidden while the query that it guards does not
compile.

**Rejected.** Hiding every guard, which would break the documented use of `SELECT 1 AS found` as a query. Refusing such a
guard in `check`, which would stop deployed applications.

**Tests.** `serve_a_guard_as_a_query_only_if_it_selects_no_stored_value` and `hide_a_guard_that_selects_a_stored_value`. The
guard of the gateway's test application now selects constants, because other tests subscribe to it.

**Cost.** An application whose clients read a guard's columns has to repeat the statement under another name.

**Replaced** by [guards that are safe by construction](../guards.md), with their tests.
