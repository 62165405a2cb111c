# N672: quick restarts of the log put a timeline ahead of the clock

**Found by** an independent model that tested the fix of [N630](N630-timeline-ahead-of-the-clock.md).

**Symptom.** The voters restarted 12 times, 1 s apart. Their disks returned to copies, and a running reader requested a fork, whose timeline was 14 to 18 s
ahead of the clock. A second restore with `--accept-data-loss` then lowered the version, and a wait for the lost commit hung. In a random run with three
quick restarts, a non-voter did not rebuild itself within 20 s.

**Cause.** Each starting voter adds 1 to the restart number, so its lead over the clock accumulates. A requested fork takes that number as its timeline,
and `is_fork_early` takes a lead of over 2 s for a wrong clock.

**Fix.** A voter chooses its restart number as before, but registers it only once it leads the clock by at most 2 s. Voters that wait together have
chosen the same number. The leader's wait before a fork covers the remaining lead.

**Why it is safe.** It only delays a registration and the join that follows, as a slow disk would. With correct clocks, no stored restart number
leads by more than 2 s, so every requested fork starts below the Unix time.

**Rejected.** Delaying only the join: voters that are killed before it would still raise the number. Raising it once per restart of the quorum:
several restarts fit into a second. Limiting the fork by the writer's clock: the epochs would stay ahead.

**Limit.** A lead of over 5 s counts as a wrong clock and delays nothing, so the lead can still grow if the voters' clocks differ by over 2 s.

**Test.** `accepted_losses::fork_above_the_restart_number_after_quick_restarts` in `crates/log`.

**Cost.** A restart of the log within 3 s of the previous one takes about 1 s longer. With clocks that differ by a few seconds, any restart can take 3 s longer.
