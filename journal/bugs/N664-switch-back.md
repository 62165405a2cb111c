# N664: a switchover and a switch back rewind surviving commits

**Found** by an independent model that tested the fix of [N414](N414-second-restore.md).
The commits between the two were `rewound`, within one WAL file.

**Cause.** The standby had started before the last sample, so its first commit was not sampled, and the proof ended at the first switchover.

**Fix.** The first commit after a loss is always sampled.

**Test.** `prove_the_commits_of_a_standby_that_started_before_the_last_sample`.
