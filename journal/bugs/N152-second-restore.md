# N152: surviving commits got `rewound` after a second restore

**Found by** an independent model that tested backups.

**Symptom.** After a restore of an older backup and then of the newest, a running gateway answered `rewound` for a commit that the database had.

**Cause.** The first fix of [N72](N72-reused-timeline.md) kept a set of lost timelines in the gateway, which only grew.

**Fix.** The set is removed. The gap that a restore stores in the log replaces it, so the answer depends only on the log that is served.

**Test.** `confirm_a_commit_that_a_second_restore_has_recovered` among the operations tests.

**Cost.** None.
