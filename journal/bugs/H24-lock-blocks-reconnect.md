# H24: a lock on one table stops a reconnecting source

**Found** by an independent model that tested the PostgreSQL source. Nothing was delivered until the lock was released.

**Cause.** `pg_get_expr` locks its table, and the catalog query printed every generation expression.

**Fix.** The query skips the expressions of exclusively locked tables. At first it was repeated without that if a query needed one, which still
waited. Those now come from the checkpoint: see [N96](N96-lock-and-migration.md).

**Tests.** `reconnect_while_a_table_with_an_unread_generated_column_is_locked` and `reconnect_while_a_table_with_a_read_generated_column_is_locked`.

**Cost and limits.** A catalog read also reads `pg_locks`. A reload omits a table that is locked after its slot was created, and copies it afterwards
(`omit_a_locked_table_from_a_reload`). The first session after an upgrade waits for a lock.

**An earlier lock** has a transaction id, and PostgreSQL creates no slot until that transaction ends. If a write transaction stays open for 1 s, a reload now advances an intact slot
instead, and copies each table beside the stream. A dropped publication is created empty if a table is locked, and each table is added before its copy.
Always keeping the slot was rejected: a snapshot reads a table on four connections, and writes the routings at once.
Tests: `reload_the_other_tables_while_one_is_locked` and its two variants.

PostgreSQL before 18 cannot decode a transaction that wrote while the publication was missing, so its commit causes a second reload. That one creates a slot if the same transaction
is still open, since a large one would fail the stream again and again.

**What remains** is a reload whose slot is lost, or was interrupted. Without a slot there is no stream, so a source could only repeat snapshots.
The expected failure is `reload_the_other_tables_without_a_slot_while_one_is_locked`.
