# K19: a change of owner or a `TRUNCATE` copies the table

**Found** by reading the code.
Subscriptions were reset; for `TRUNCATE` and `VACUUM FULL` only under `FOR ALL TABLES`.

**Cause.** A new owner updates the row type, as a reverted rename does. A new file is also the only trace of `SET UNLOGGED` and back.

**Fix.** Each reverted change adds two entries to an index of `pg_type` or `pg_class`, which the slot's `catalog_xmin` keeps. With fewer, the table is followed.
The slot stays while the catalog cannot be read.

**Test.** `follow_a_single_rewrite_or_change_of_owner_without_a_copy` and `copy_after_a_change_that_its_own_transaction_reverts`.

**A second `TRUNCATE`** was still copied. But `SET UNLOGGED` rewrites the table into one named `pg_temp_<id>`, whose entry in the index of names the slot
keeps too, and `TRUNCATE` creates none. With fewer than two such entries, any number of new files is followed: `follow_two_truncations_without_a_copy`.

**Cost and limits.** One query per catalog read. A second `VACUUM FULL` or `CLUSTER` before `catalog_xmin` has passed the first is still copied, since
it leaves the same entries as `SET UNLOGGED` and back.

**Expected failure** for what remains: `follow_two_rewrites_without_a_copy`.
