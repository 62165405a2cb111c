# U44: an engine that restarted every few minutes never deleted replaced rows

**Found by** the run of [growth.md](../growth.md). The disk of the engine that was killed every 270 s grew from 215 to 800 MiB, and those of the other two to 445 MiB each.

**Cause.** A replaced base is kept for 330 s, and the manifest has no times. So each process started that period again for every old base.

**Fix.** Old bases are at least 15 s apart, so only the newest 23 of an input can be due. A starting store expires the others. An input that is merged less often keeps those 23 for longer than needed, until a process lives for 330 s.

**Test.** `bound_the_old_bases_of_a_store_that_restarts_within_each_retention` in `crates/store`.

**Cost.** None.

**Open.** That bound did not help in [the same run](../growth.md#after-the-fixes): the disk grew by 90 MiB per restart, from 404 to 755 MiB. Each engine merged an input only a few times in 30 minutes, so probably none
reached 23 old bases. The manifest needs the time of each replacement. The expected failure is `expire_the_old_bases_of_a_rarely_merged_input_across_restarts`.
