# N400: a commit that survived in PostgreSQL is reported as `rewound`

**Found by** the simulation with a PostgreSQL source, in 9 of 10,000 seeds on `4085a2d`: "was reported as rewound, but no fork discards it".
No row was wrong, and no lost commit was confirmed.

**Cause.** The source counts a version as lost unless it can prove that the server still has its commit. The eight seeds that were read had two causes:

- After a restored disk, the only proof is the position of the restored slot, which can be below commits that the copy has (seeds 102003, 105244,
  105565 and 107765). A restore without a slot proves nothing.
- A reload is repeated from a checkpoint that predates it, after a takeover or a restore of the log (seeds 103360, 104169, 107731 and 107985). The
  second reload counts all versions above the switch point as lost, including those that the first one has issued.

The simulation accepts the same answer whenever the log can fork at the proven position. It fails only where the log could not, so that
[`upstream_forks`](A11-lost-commit-below-the-fork.md) gives it. The first guess was therefore an error of the check. The check is right, and is unchanged.

**Fix.** The first analysis held that an exact answer needs the identity of every commit. One commit per run is enough, since the WAL after it is that
run's up to the next shutdown checkpoint. So the [proof for failovers](N95-failover-after-restore.md) now also follows a restore or a restart, and the log
forks where it ends. The checkpoint names the run for which a pending reload has its result. A repeated reload keeps that, since the first has dropped the slot and its WAL.

**Tests.** `confirm_a_restored_commit_without_a_slot`, `confirm_a_commit_between_two_restores_if_the_second_disk_has_it` and `keep_the_proof_of_an_interrupted_reload`.

**Cost and limits.** For the cost, see [N414](N414-second-restore.md). Nothing is proven if the server has removed the WAL or refuses to send it, or if the copy is
more than 64 WAL files old. Guessing would confirm a lost commit, which is
[A10](A10-lsn-of-another-server.md). A log that is restored to before a reload still counts that reload's versions as lost.

**A reload for the publication alone** read no WAL, since the session had expected to resume. That session now ends, and the next one reads the proof:
`confirm_a_commit_before_a_restart_if_only_the_publication_causes_a_reload`.

**Given up** for the rest. Take two restored disks, one from before a commit and one from after it, and on both overwrite its rows, pass its LSN
and transaction id, and remove the WAL. No query tells them apart, so `rewound` is the only answer that is safe for both. A proof would need a
table in the database, or a replication origin, which needs a superuser. A restored log likewise has no record of what its lost timelines showed.

**Expected failure** for what remains: `confirm_a_restored_commit_whose_wal_is_removed`.
