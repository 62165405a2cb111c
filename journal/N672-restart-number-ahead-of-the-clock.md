# N672: quick restarts of the log put a timeline ahead of the clock

**Found by** an independent model that tested the fix of [N630](N630-timeline-ahead-of-the-clock.md).

**Symptom.** The voters restarted 12 times, 1 s apart. Their disks returned to copies, and a running reader requested a fork, whose timeline was 14 to 18 s
ahead of the clock. A second restore with `--accept-data-loss` then lowered the version, and a wait for the lost commit hung. In a random run with three
quick restarts, a non-voter did not rebuild itself within 20 s.

**Cause.** Each starting voter adds 1 to the restart number, so its lead over the clock accumulates. A requested fork takes that number as its timeline,
and `is_fork_early` takes a lead of over 2 s for a wrong clock.

**Open.** No fix was tried. Each candidate changes the log's protocol: raising the number once per restart of the quorum, delaying a start until the clock
has reached it, or limiting the fork by the writer's clock. The last would leave the epochs ahead, since they derive from the restart number too.

**Test.** `accepted_losses::fork_above_the_restart_number_after_quick_restarts` in `crates/log` is the expected failure.
