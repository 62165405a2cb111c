# K6: a standby that is behind takes over

**Found by** the developer of [the faster failover](../failover.md), as a known limit.

**Symptom.** A standby on a link of 12 Mbit/s lacked an 18 MB commit when a failover gave it the epoch. No commit succeeded for 10.7 s of
simulated time, although the former primary had every row. Processes with 24 MB on 16 Mbit/s waited 10.9 s, and 1.2 s with the fix.

**Cause.** Every loaded writer requests the epoch, and learns only from the grant how far behind it is. After 5 s it ended its session, but got
the next epoch at once, because the lease was held under its own name.

**Fix.** A writer that has not reached the head after 1 s steps down as for a requested failover. It does so once per head, so without another
writer it takes the epoch again and keeps it. Ending an epoch is always safe, and this one has no record in flight.

**Failed attempt.** On real processes, the first version took the epoch back within the same poll, since it was still a candidate.

**Rejected.** Making candidacy depend on the replica's own view: on a slow link, the messages that would show the lag are late too.

**Test.** `slow_links::return_the_epoch_from_a_standby_that_is_behind` in `crates/primary`.

**Cost.** Commits still wait about 1.2 s. A lone writer that needs just over 1 s waits up to 0.6 s longer.
