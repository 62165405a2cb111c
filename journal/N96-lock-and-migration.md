# N96: a lock on one table and a migration of another stop all queries (open)

**Found** by an independent model that tested the PostgreSQL source's fixes. A table whose generated column a query reads was locked
exclusively, and another table got an unread column. All queries waited for the lock, and the source showed no error.

**Cause.** `Catalog::read` repeats its query without skipping locked tables. So the remaining case of [H24](H24-lock-blocks-reconnect.md)
needs no reconnect.

**Fix.** None was tried. A running session could reuse its mapping's expression while the `pg_attrdef` id is unchanged.

**Test.** `follow_a_migration_while_a_table_with_a_generated_column_is_locked` is an expected failure.
