# N632: a new commit gets `rewound` until a restored log forks

**Found by** an independent model that tested the fix of [N581](N581-two-restores-in-one-second.md).

**Symptom.** All log disks returned to copies from before a rewind, without `--accept-data-loss`. The primary restarted, and a gateway kept running. For up to 2.7 s,
the gateway answered `rewound` for new commits, which survived.

**Cause.** The gateway judges a version by the lost history, in which the restored timeline has ended. The first fix of N581 delayed the fork while the primary committed.

**Fix.** The request for the fork reaches the primary at once, which commits nothing until the fork is accepted.

**What remains.** The commits before an engine has requested the fork: 1 or 2 in the reproduction, as before N581. A restarted primary cannot know of the lost rewind.
A fix needs a gateway that answers `rewound` only while an engine confirms its history, which was not tried.

**Test.** `restored_disks::confirm_a_new_commit_on_a_timeline_that_a_lost_rewind_had_ended` among the operations tests is the expected failure. No test covers the shorter wait.

**Cost.** None beyond that of N581.
