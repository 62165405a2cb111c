# N25: an idle transaction with a savepoint stalls a table

**Found** by an independent model that tested the PostgreSQL source. A `GRANT` inside a savepoint stopped the queries of its table
until the transaction ended.

**Cause.** The catalog row has the subtransaction's id, and `pg_stat_activity` only the parent's.

**Fix.** A parent is older than its subtransactions. If every older transaction is idle, the parent is too, and so it has not
committed.

**Test.** `pass_an_idle_transaction_that_altered_the_table_in_a_savepoint`.

**Cost and limits.** The table still waits while an older write transaction runs a statement or is prepared, since no view names
the parent.

**Expected failure** for what remains: `pass_an_idle_savepoint_while_an_older_write_transaction_is_active`.
