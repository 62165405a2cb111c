# N632: a new commit gets `rewound` until a restored log forks

**Found by** an independent model that tested the fix of [N581](N581-two-restores-in-one-second.md).

**Symptom.** All log disks returned to copies from before a rewind, without `--accept-data-loss`. The primary restarted, and a gateway kept running. For up to 2.7 s,
the gateway answered `rewound` for new commits, which survived.

**Cause.** The gateway judges a version by the lost history, in which the restored timeline has ended. The first fix of N581 delayed the fork while the primary committed.

**Fix.** The request for the fork reaches the primary at once, which commits nothing until the fork is accepted.

**Second fix.** The commits before an engine had requested the fork still got `rewound`, since a restarted primary cannot know of the lost rewind. A gateway now
answers `rewound` for a discarded version only while an engine that has read its newest fork follows the log. Until then it sends nothing on that
connection, because an update would confirm the commit. If the commit survives, and the connection's own version is from the lost history, the gateway closes it with 1012.

**Tests.** `restored_disks::confirm_a_new_commit_on_a_timeline_that_a_lost_rewind_had_ended` among the operations tests;
`neither_refuse_nor_confirm_a_commit_by_a_lost_rewind` and `report_a_discarded_commit_once_an_engine_confirms_the_rewind` in `crates/gateway`.

**Cost.** While no engine follows the log, a wait for a discarded version lasts until one does, or a one-shot query gets 503. Other connections are not delayed.
