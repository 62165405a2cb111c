# H24: a lock on one table stops a reconnecting source

**Found** by an independent model that tested the PostgreSQL source. Nothing was delivered until the lock was released.

**Cause.** `pg_get_expr` locks its table, and the catalog query printed every generation expression.

**Fix.** The query skips the expressions of exclusively locked tables. At first it was repeated without that if a query needed one, which still
waited. Those now come from the checkpoint: see [N96](N96-lock-and-migration.md).

**Tests.** `reconnect_while_a_table_with_an_unread_generated_column_is_locked` and `reconnect_while_a_table_with_a_read_generated_column_is_locked`.

**Cost and limits.** A catalog read also reads `pg_locks`. A reload omits a table that is locked after its slot was created, and copies it afterwards
(`omit_a_locked_table_from_a_reload`). It still waits for an earlier lock, because that has a transaction id, and PostgreSQL creates no slot until
the transaction ends. The first session after an upgrade waits too.

**Expected failure** for what remains: `reload_the_other_tables_while_one_is_locked`.
