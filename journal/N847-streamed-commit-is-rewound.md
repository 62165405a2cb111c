# N847: a surviving large commit is `rewound` after a failover

**Found by** an independent model that tested the fix of N824, which caused it.

**Symptom.** A transaction of 70 MB was the last that a promoted standby had. After a checkpoint there, a wait for it got `rewound`.

**Cause.** A streamed commit is not sampled, and the marker after it was lost. So the newest sample was in a removed WAL file, as in
[N400](N400-surviving-commit-is-rewound.md).

**Fix.** None was attempted. A sample could store its run. The fix of N824 stays, because that bug confirmed a lost commit.

**Test.** It has no expected failure of its own. That of N400 shows the effect of a removed sample.
