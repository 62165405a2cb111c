# N630: a second accepted loss repeated or lowered a recent timeline

**Found by** an independent model that tested the fixes of [N580](N580-repeated-epoch-number.md) and [N581](N581-two-restores-in-one-second.md).

**Symptom.** A copy of a log that had just been restored was itself restored twice with `--accept-data-loss`, with a rewind after each. Two commits got
one version, and the lost one was confirmed. In other cases versions decreased, or non-voters joined with lost entries.

**Cause.** The new timeline was at least 1,000 above the restored one ([N101](N101-second-announced-restore.md)). For a timeline that was a recent Unix time, that
put it ahead of the clock, which then distinguished nothing. Terms and epochs derive from it.

**Fix.** The 1,000 apply only if the clock is over 2 s behind the log's timeline, or before 2001. They had also covered lost rewinds that outran the clock.
So the leader now tells the writer to retry a fork until the clock has passed its timeline, if that takes at most 3 s.

**Why it is safe.** With correct clocks, every timeline starts below the Unix time, so a later accepted loss forks above all lost ones. Raft's rules are unchanged.

**Limit.** A clock that is set back between two restores can still repeat a timeline. Quick restarts of the voters broke the premise above: [N672](N672-restart-number-ahead-of-the-clock.md).

**Tests.** `accepted_losses::reuse_no_timeline_when_copies_of_a_recent_timeline_are_restored_twice` in `crates/log`, and
`rewinds::start_no_timeline_ahead_of_the_clock_in_a_burst_of_rewinds` in `crates/primary`.

**Cost.** A restore takes up to 1 s longer. After it or an accepted loss, the log takes on average one rewind or failover with a lag per elapsed second.
