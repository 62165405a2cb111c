# U48: the backlog of a surge takes longer than the surge

**Found by** the [measurements of deferred standbys](../deferred-standbys.md#a-surge-beyond-capacity).

**Symptom.** Results were current 32 s after a surge of 15 s at about three times the engines' capacity.

**Cause.** A backlog drains at about the rate of live commits. A log server also stops pushing parts at a queue of 16 MiB, but sends records up to 48 MiB, so the slowest
engine has to fetch each part by its id.

**Fix.** Records and parts share one window of 16 MiB. A congested feed waits, and then sends each record with its parts, as far as those are still in the server's memory.
[Standby partitions](../standby-partitions.md) take no time while the engine is behind.

**Remaining.** Applying the backlog of served partitions costs as much as before, and the surge was not measured again. The expected failure
`catch_up_within_the_duration_of_a_surge_at_three_times_the_capacity` shows it at the simulation's fixed time per row. A shard's source that does not carry the feed still skips parts.

**Test.** `fetch_no_single_parts_after_a_surge_of_commits` in `crates/simulation`, which was an expected failure.
