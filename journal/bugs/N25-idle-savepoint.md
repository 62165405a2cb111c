# N25: an idle transaction with a savepoint stalls a table

**Found** by an independent model that tested the PostgreSQL source. A `GRANT` inside a savepoint stopped the queries of its table
until the transaction ended.

**Cause.** The catalog row has the subtransaction's id, and `pg_stat_activity` only the parent's.

**Fix.** A parent is older than its subtransactions. If every older transaction is idle, the parent is too, and so it has not
committed.

That still waited beside any older active writer. But DDL that affects a table's replication holds a lock on it, so only a holder of such a lock
now counts as the parent.

**Tests.** `pass_an_idle_transaction_that_altered_the_table_in_a_savepoint`, `pass_an_idle_savepoint_while_an_older_write_transaction_is_active` and
`wait_for_an_invisible_rewrite_in_a_subtransaction`.

**Cost and limits.** `pg_locks` is read while such a savepoint is open. A savepoint that renames a schema or an enum label, or changes the publication,
still waits for older active writers.

**Expected failure** for what remains: `pass_an_idle_savepoint_that_renames_a_schema_while_an_older_write_transaction_is_active`.
