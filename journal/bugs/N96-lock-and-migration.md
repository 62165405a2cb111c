# N96: a lock on one table and a migration of another stop all queries

**Found** by an independent model that tested the PostgreSQL source's fixes. A table whose generated column a query reads was locked
exclusively, and another table got an unread column. All queries waited for the lock, and the source showed no error.

**Cause.** `Catalog::read` repeats its query without skipping locked tables. So the remaining case of [H24](H24-lock-blocks-reconnect.md)
needs no reconnect.

**Fix.** A table's revision in the checkpoint has its generation expressions, and a locked table's are taken from there while the ids in
`pg_attrdef` are the same. A renamed input would make the text wrong, but it also discards the stored rows, and no copy starts with a stored
expression. A deploy that needs another expression is postponed, and the catalog is read every second until the lock ends.

**Tests.** `follow_a_migration_while_a_table_with_a_generated_column_is_locked` and `copy_no_row_with_a_known_expression_whose_inputs_were_renamed`.

**Cost.** The expressions in the checkpoint.
