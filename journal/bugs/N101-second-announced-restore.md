# N101: a second announced restore forked to the same timeline

**Found by** an independent model that tested `--accept-data-loss`.

**Symptom.** The same copies were restored twice with the option, and two different commits were acknowledged at [1001, 2].

**Cause.** The new timeline depended only on the restored bytes.

**Fix.** It is now the Unix time in seconds, as in `livejoin restore`, and still at least 1,000 above the restored one, so a clock that
is behind makes nothing worse. A voter joins Raft one second after it has read the clock, so that no later restore reads the same
second. Safety in Raft depends neither on the number nor on the delay.

**Second fix.** If the restored timeline is within 1,000 of the clock or above it, the minimum decides, and a second restore of that copy
repeats the timeline. Its commits now follow a [gap in positions](A16-restored-disks.md), which contains those of the first restore.
The test is `restored_disks::reuse_no_version_when_two_accepted_losses_start_one_timeline`.

[N630](N630-timeline-ahead-of-the-clock.md) later limited the minimum to clocks that are behind.

**Rejected.** Adding 1,000 to the clock: `livejoin restore` would then choose a timeline that is too low.

**Test.** `accepted_losses::reuse_no_timeline_when_the_same_copies_are_restored_twice`.

**Cost.** A start with the option takes one second longer.
