# T3302: a standby with the epoch waited up to a second to repeat a fetch

**Found by** the run at full size. When the zone with the log's leader and the active primary was cut off, commits waited 2.5 s. The release took 1.7 s in its one run, with the same timers.

| Time after the cut | Event, from the nodes' logs |
| --- | --- |
| 0.61 to 0.65 s | The standby leaves four surviving log servers, which have lost their leader |
| 0.90 s | The third voter is elected |
| 1.11 s | The standby has the epoch |
| 1.66 s | It is active |
| 2.5 s | It has committed the 110,000 queued transactions, while its host steals 21% of its machine |

**Cause.** A standby asks one replica for a missing part, and all of them after 1 s. It kept that timer once it had the epoch, when every commit waits for it.
Its metrics show 208 parts, about one record, that arrived by one further attempt each, and it became active 1.01 s after it had left those servers. No log line names the fetches, so this is an inference.

**Fix.** The grant of an epoch makes all those retries due at once.

**Test.** `take_over_at_once_although_the_fetch_of_a_part_is_unanswered` in `crates/primary` drops the parts itself. In 72 simulated cuts of a zone, no standby lacked a part.

**Cost.** At a takeover, each missing part is fetched from up to two more replicas. The run at full size was not repeated.
