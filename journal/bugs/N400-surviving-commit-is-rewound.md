# N400: a commit that survived in PostgreSQL is reported as `rewound`

**Found by** the simulation with a PostgreSQL source, in 9 of 10,000 seeds on `4085a2d`: "was reported as rewound, but no fork discards it".
No row was wrong, and no lost commit was confirmed.

**Cause.** The source counts a version as lost unless it can prove that the server still has its commit. The eight seeds that were read had two causes:

- After a restored disk, the only proof is the position of the restored slot, which can be below commits that the copy has (seeds 102003, 105244,
  105565 and 107765). A restore without a slot proves nothing.
- A reload is repeated from a checkpoint that predates it, after a takeover or a restore of the log (seeds 103360, 104169, 107731 and 107985). The
  second reload counts all versions above the switch point as lost, including those that the first one has issued.

**Failed attempt.** Reading the WAL after a restore proved more commits, but never all. Take two restored disks, one from before a commit and one from after it, and on both
overwrite its rows, pass its LSN and transaction id, and remove the WAL. No query tells them apart.

**Fix.** A third answer: [`outcome_unknown`](../commit-identity.md), unless the loss is proven. The simulation now accepts `rewound` only if its server has lost the WAL at that version.

**Tests.** `report_an_unknown_outcome_for_a_restored_commit_whose_wal_is_removed`, `report_an_unknown_outcome_for_a_version_that_only_the_log_has_lost`,
`keep_every_guarantee_with_a_postgres_source` and `waiters.test.ts`.
