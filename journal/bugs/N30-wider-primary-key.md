# N30: a wider primary key is copied

**Found** by an independent model that tested the PostgreSQL source. `ALTER id TYPE varchar(80)` reset the subscriptions.

**Cause.** PostgreSQL recreates the constraint, whose id was part of the table's revision.

**Fix.** The key is unchanged if its constraint or its index's file is. Dropping the constraint drops the file, so the key held
throughout.

A partitioned table has no such file. Its key counts as unchanged if a key column was altered too, and the source itself tests that no insert
repeats a stored key.

**Tests.** `follow_a_wider_primary_key` and `follow_a_wider_primary_key_of_a_partitioned_table`.

**Cost.** In a partitioned table, the insert of [N174](N174-insert-behind-open-delete.md) causes a copy.
