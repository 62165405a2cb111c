# A17: a restore starts a timeline below one that clients have seen

**Found by** a model that reproduced the admitted and suspected bugs.

**Symptom.** After an earlier restore with a clock that was ahead, a second restore lowered the versions of subscriptions.

**Cause.** The timeline is the Unix time, and neither the backup nor the empty log knows the timelines of the lost one.

**Fix.** The gateways know them. Each announces its log and timeline when it opens a link, and an engine of a restored log then
requests a fork above it. The gateway does not serve that log before the fork. A log on timeline 1 is a new database, and starts at
`[1, 0]` as before. If all gateways restart during the restore, no node knows the lost timelines, and the clock decides.

**Test.** `backup::fork_a_restored_log_above_the_timeline_that_a_gateway_has_served` among the operations tests.

**Cost.** Such a log is served only once a primary has appended the fork.

**Why the rest cannot be fixed.** With all nodes restarted, the inputs are the backup, empty directories, and the clock or `--timeline`. They are the same
whichever timeline the lost log reached, so no choice exceeds them all. Only clients know it, and a client must not be able to force a fork. They get an
`unknown_history` reset, which restarts the version order, and [no lost version is confirmed](N72-reused-timeline.md).

A restore refuses a `--timeline` below the clock, so only a wrong clock remains. The fault model states it.

The expected failure `increase_the_timeline_in_a_restore_without_a_running_gateway` shows that rest. It had been deleted, and is restored with timelines above the clock.
