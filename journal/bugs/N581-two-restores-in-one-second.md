# N581: two restores within one second forked to the same timeline

**Found by** the random simulation, with seed 404137.

**Symptom.** All log disks returned to the same copies twice in 0.25 s, without `--accept-data-loss`. Running readers requested a fork each time, and both
forks had the same version.

**Cause.** That fork takes the restart number of [A16](A16-restored-disks.md) as its timeline, and that is the Unix time in seconds. An accepted loss waits for the
next second. This fork did not.

**Fix.** The leader accepts a fork only once its clock has passed the timeline, if that takes at most 3 s. Any later restore then gets a higher one.

**Failed attempt.** The first fix withheld the reader's request instead. The writer committed meanwhile, which widened [N632](N632-new-commit-before-a-requested-fork.md).

**Rejected.** Delaying the voters' start, which would slow every restart of the log. A writer that remembers its own forks, since another one may write the second.

**Why it is safe.** The leader may always tell a writer to retry.

**Test.** `restored_disks::reuse_no_timeline_after_two_restores_in_quick_succession` in `crates/simulation`. It was not reproduced on real processes.

**Cost.** After such a restore, commits wait up to 3 s for the fork. A clock that goes back between the two restores can still repeat the timeline.
