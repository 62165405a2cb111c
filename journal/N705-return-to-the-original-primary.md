# N705: a return to the original primary reports common commits as rewound

**Found** by an independent model that tested the PostgreSQL source.
The URL moved to a promoted standby, and back to the original primary. A commit that both servers had got `rewound`, although the WAL was readable.
In 7 of 261 random rounds, surviving commits were also `rewound` after a disk restore. That was not reduced.

**Cause**, by reading. If the original primary kept running, `History::needs_wal_proof` skips its WAL, since a run that the log has followed may be a restored
memory image. If it was restarted, `CommitSearch` proves nothing above the last sampled commit.

**No fix was tried.** `History::losses` has the LSN up to which the log followed that run, and could bound the proof instead.

**Test.** `confirm_a_common_commit_after_a_return_to_the_original_primary` is expected to fail.
