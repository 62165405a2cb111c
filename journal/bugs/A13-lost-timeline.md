# A13: a commit of a lost timeline is confirmed

**Found** by an independent model that tested operations. After a backup, a rewind, a commit and a restore, `sync` and
`minimum_version` confirmed the commit, which the restore had discarded.

**Cause.** The restored log has no fork for that commit's timeline, and its own fork has a higher position. The gateway
compared only positions here, although it already knew of lost timelines when it chose a version.

**Fix.** `KnownLog::is_discarded` covers both cases, and `sync`, `minimum_version` and the choice of a version all use it.

**Tests.** `report_a_commit_of_a_lost_timeline_as_rewound`. `send_nothing_on_a_timeline_that_the_log_has_lost` expected no
answer to such a `sync`, and now expects `rewound` and still no update. The simulation accepts `rewound` for a timeline that
a fork has skipped.

**Cost.** The first version of a lost timeline is also reported as `rewound`, even if the commits before it survive. The log
no longer knows where that timeline began.
