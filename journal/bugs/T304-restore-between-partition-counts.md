# T304: a restore between two partition counts lost the rows of mutations

**Found by** an independent model that tested the fixes of the clients and of confirmations.

**Symptom.** 1,024 partitions, then 4, a backup and a restore, and 1,024 again left no row in `livejoin.mutations`.

**Cause.** The fix of [WRONG3](WRONG3-mutation-rows-vanish.md) skipped a partition that the system row listed, but the backup had omitted it.

**Fix.** It always writes the row.

**Test.** `copy_a_row_again_to_a_partition_that_a_backup_may_have_omitted`.
