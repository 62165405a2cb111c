# N705: a return to the original primary reports common commits as rewound

**Found** by an independent model that tested the PostgreSQL source.
The URL moved to a promoted standby, and back to the original primary. A commit that both servers had got `rewound`, although the WAL was readable.
In 7 of 261 random rounds, surviving commits were also `rewound` after a disk restore. That was not reduced.

**Cause**, by reading. If the original primary kept running, `History::needs_wal_proof` skips its WAL, since a run that the log has followed may be a restored
memory image. If it was restarted, `CommitSearch` proves nothing above the last sampled commit.

**Fix.** The scan before a reload also finds the last commit that both servers have, and the checkpoint keeps it as a sample, with the LSN up to
which no other commit follows. A server that has this commit has every common one, even if it is a restored memory image. So the WAL of an
earlier run is read too, and proves exactly the samples that it has.

**Rejected.** Bounding the proof by `History::losses` alone would confirm the commits that a memory image from before the switch point lacks.

**Tests.** `confirm_a_common_commit_after_a_return_to_the_original_primary`, with and without a restart of that server, and in `crates/postgres`
`prove_only_the_found_commits_of_a_run_that_the_log_has_left` and `find_the_last_commit_by_which_a_later_scan_recognizes_the_wal`.

**Cost.** One more sample per reload. The original primary must still have that WAL: see [N400](N400-surviving-commit-is-rewound.md).
