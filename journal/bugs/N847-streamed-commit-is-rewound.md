# N847: a surviving large commit is `rewound` after a failover

**Found by** an independent model that tested the fix of N824, which caused it.

**Symptom.** A transaction of 70 MB was the last that a promoted standby had. After a checkpoint there, a wait for it got `rewound`.

**Cause.** A streamed commit is not sampled, and the marker after it was lost. So the newest sample was in a removed WAL file, as in
[N400](N400-surviving-commit-is-rewound.md).

**Fix.** A sample [stores its run](N846-anchor-with-an-old-origin-time.md), so streamed and replicated commits are sampled again. One from a backlog
whose run is unknown proves only the WAL up to itself, which keeps N824 fixed.

**Test.** `confirm_a_streamed_commit_that_is_the_last_of_a_promoted_standby_after_a_checkpoint`.

**Cost.** None. The markers that the fix of N824 requested are gone.
