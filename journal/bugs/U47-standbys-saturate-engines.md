# U47: standbys make engines fall behind that keep up without them

**Found by** the [measurements of deferred standbys](../deferred-standbys.md#measurements).

**Symptom.** Engines that were 60 to 70% busy without standbys fell behind by 5.6 to 7.9 s without a fault, and by 25 to 30 s after a pause of 3 s.

**Cause.** Only a standby's plans are deferred. The changes of its inputs are indexed at once, also for 30 to 60 s after it is dropped.

Their plans also had a fixed share of each poll, which lengthened the polls of a busy engine until gateways took it for failed.

**Fix.** A [standby partition](../standby-partitions.md) gets only what served records leave of a poll, and becomes passive after 10 s without time.

**Remaining.** Before the work on speed, two engines [held a lower commit rate](../standby-partitions.md#the-highest-commit-rate) than `0a24ba4`, also with their standbys stopped. That is CPU time per commit, which no
deterministic test can show: the simulation charges a fixed time per row. So it has no expected failure. In the simulation, two engines hold 810 rows per second and miss the limit at 820, with and without standbys.

[Three alternating pairs](../../docs/benchmarks.md#two-engines-against-0a24ba4) of `0a24ba4` and `927ddd30` on an idle machine did not reproduce it: both deliver within 2 s through surges of 7 s up to 96,000 commits/s.
They do not refute it either, since neither build's engines reached that limit. At the highest rate the slowest delivery of `927ddd30` was 1.8 to 4 times that of `0a24ba4`, whose acknowledgements were slower.
A comparison of the highest rates needs longer surges, or engines with less CPU time.

**Cost.** A promotion first indexes 1 to 2 s of its partition's changes. Standbys in a partition that the engine also serves cost as much as before.

**Tests.** `keep_up_with_a_load_that_the_engines_hold_without_standbys` in `crates/simulation`, which was an expected failure: the slowest delivery took over 10 s, and now 0.09 s, as
without standbys. Also `drop_the_standbys_that_get_no_time_and_fail_over_to_their_replacements` and `index_the_changes_of_a_standby_partition_only_once_they_are_due`.
