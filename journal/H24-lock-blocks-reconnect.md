# H24: a lock on one table stops a reconnecting source

**Found** by an independent model that tested the PostgreSQL source. Nothing was delivered until the lock was released.

**Cause.** `pg_get_expr` locks its table, and the catalog query printed every generation expression.

**Fix.** The query skips the expressions of exclusively locked tables. It is repeated without that only if a query needs one, so
no mapping is built from a missing expression.

**Test.** `reconnect_while_a_table_with_an_unread_generated_column_is_locked`.

**Cost and limits.** A catalog read also reads `pg_locks`. A new session still waits if a query reads a generated column of the
locked table, or if the lock is taken during the catalog query. Storing the expressions in the checkpoint would remove the first
case; that was not tried.

**Expected failure** for what remains: `reconnect_while_a_table_with_a_read_generated_column_is_locked`.
