# U47: standbys make engines fall behind that keep up without them

**Found by** the [measurements of deferred standbys](../deferred-standbys.md#measurements).

**Symptom.** Engines that were 60 to 70% busy without standbys fell behind by 5.6 to 7.9 s without a fault, and by 25 to 30 s after a pause of 3 s.

**Cause.** Only a standby's plans are deferred. The changes of its inputs are indexed at once, also for 30 to 60 s after it is dropped.

**State.** Open. Deferring the plans was not enough, and no further fix has been attempted.

**Test.** The expected failure `keep_up_with_a_load_that_the_engines_hold_without_standbys` in `crates/simulation`. With `engine_row_duration`, each row that a simulated
engine indexes or processes takes time. The slowest delivery takes 0.09 s without standbys, and over 10 s with them.
