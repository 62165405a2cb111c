# U44: an engine that restarted every few minutes never deleted replaced rows

**Found by** the run of [growth.md](../growth.md). The disk of the engine that was killed every 270 s grew from 215 to 800 MiB, and those of the other two to 445 MiB each.

**Cause.** A replaced base is kept for 330 s, and the manifest has no times. So each process started that period again for every old base.

**A failed fix.** Old bases are at least 15 s apart, so only the newest 23 of an input can be due, and a starting store expired the others. That did not help in [the same run](../growth.md#after-the-fixes):
the disk grew by 90 MiB per restart. Each engine merged an input only a few times in 30 minutes, so probably none reached 23 old bases.

**Fix.** Each record of an input now has the time for which its old bases are still due, and the next process continues from there. That needs no wall clock. The time since the last record does not
count, so a base is never deleted early, and an input that is no longer merged keeps its few old bases until a process lives long enough. The run of 30 minutes has not been repeated with it.

**Tests.** `expire_the_old_bases_of_a_rarely_merged_input_across_restarts`, which was the expected failure, and `bound_the_old_bases_of_a_store_that_restarts_within_each_retention` in `crates/store`.

**Cost.** A further kind of record in the manifest, of 3 bytes per old base.
