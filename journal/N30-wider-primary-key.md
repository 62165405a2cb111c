# N30: a wider primary key is copied

**Found** by an independent model that tested the PostgreSQL source. `ALTER id TYPE varchar(80)` reset the subscriptions.

**Cause.** PostgreSQL recreates the constraint, whose id was part of the table's revision.

**Fix.** The key is unchanged if its constraint or its index's file is. Dropping the constraint drops the file, so the key held
throughout.

**Test.** `follow_a_wider_primary_key`.

**Cost and limits.** A partitioned table has no such file, and is still copied.

**Expected failure** for what remains: `follow_a_wider_primary_key_of_a_partitioned_table`.
