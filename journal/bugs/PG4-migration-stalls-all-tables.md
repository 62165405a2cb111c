# PG4 and PG7: a migration delayed the queries of other tables

**Found by** independent models that tested queries and adoption.

**Symptom.** While a migration that had replaced a view or function was running, all tables waited (PG4). After a column was renamed and the corrected query
deployed, a query that only shared another table with it waited 5 s (PG7).

**Cause.** Only tables could wait. The catalog rows of a definition counted for all of them, and a query that did not compile made all its tables wait.

**Fix.** Each catalog row belongs to a dependency, and only [its queries wait](../proven-intervals.md). A query that does not compile can wait too: the gateway keeps
its subscriptions without a view. A role depends only on its own memberships, which also ends the stall after an unrelated `GRANT` beside a lock (PG3).

**Test.** `query_isolation.rs`, which crosses each fault with the steady state, a restart and a deploy.

**Cost.** Until the upgrade is finalized, tables wait instead: one for each waiting query, and all those of a query that does not compile.
