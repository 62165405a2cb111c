# N72: a restore onto a used timeline number confirms a lost commit

**Found by** an independent model that tested the fix of [A17](A17-restore-lowers-versions.md).

**Symptom.** After `restore --timeline 2`, a query for a commit on timeline 2 of the lost log got 200 without its row, instead of `rewound`.

**Cause.** The restored log forked above the lost timelines, but its history kept its own timeline 2, which made that commit seem to survive.

**Fix.** When a gateway changes logs, it records the timelines that the new log has not inherited, and answers `rewound` for their versions.
A timeline is inherited if both logs have the same fork, and the new log has never been reported on it or below it.

**Tests.** `backup::refuse_a_lost_commit_whose_timeline_number_a_restore_reuses` among the operations tests, and
`distinguish_a_reused_timeline_from_an_inherited_one_with_an_equal_fork` in `crates/gateway`.

**Cost.** A commit that the restored log makes on the reused timeline, before its fork, gets `rewound` too: its version is ambiguous.

**What remains.** A version does not name its log. A gateway that never served the lost log cannot detect the reuse. Neither can one that first
sees the restored log after its fork, if both logs started the timeline at the same position. The expected failure
`refuse_a_lost_commit_of_a_reused_timeline_after_a_gateway_restart` covers the former. The default timeline avoids both while the clock is correct.
