# H26: a snapshot deadlocks with a migration

**Found** by an independent model that tested the PostgreSQL source. PostgreSQL aborted the migration with SQLSTATE 40P01.

**Cause.** The snapshot kept the lock of each copied table while it waited for the next.

**Fix.** Each table is copied and checked inside a savepoint, whose rollback releases its locks. The transaction keeps its
snapshot, and the final catalog check is unchanged.

**Test.** `hold_no_lock_on_a_copied_table_while_the_snapshot_waits_for_another`.

**Cost and limits.** Three statements per table. The partitions and indexes of one table are still locked one by one, within one
statement.
