# U44: an engine that restarted every few minutes never deleted replaced rows

**Found by** the run of [growth.md](../growth.md). The disk of the engine that was killed every 270 s grew from 215 to 800 MiB, and those of the other two to 445 MiB each.

**Cause.** A replaced base is kept for 330 s, and the manifest has no times. So each process started that period again for every old base.

**Fix.** Old bases are at least 15 s apart, so only the newest 23 of an input can be due. A starting store expires the others. An input that is merged less often keeps those 23 for longer than needed, until a process lives for 330 s.

**Test.** `bound_the_old_bases_of_a_store_that_restarts_within_each_retention` in `crates/store`.

**Cost.** None.
