# N506: a restore during the upgrade confirms a lost commit

**Found** by an independent model that tested upgrades. PostgreSQL returned to a disk copy between the stop of `76a3214` and the start of the
new release, which reloaded because the slot was missing or the queries had changed. `minimum_version` of a lost commit got 200.

**Cause.** A checkpoint of format 2 names no run, and an unknown run counted as the current one.

**Fix.** It counts as another run, so only [proven WAL](N414-second-restore.md) survives. The first session reads the WAL from the anchor on. If that reaches
the end without a restart, the server is the log's run, and nothing is lost. Comparing the start time with the anchor's was rejected: a restored copy can run beside the original.

**Test.** `trust_only_the_proven_wal_if_the_checkpoint_names_no_run`. The whole upgrade was checked only with a script and both binaries.

**Cost and limits.** One further connection at the upgrade. If the upgrade reloads and the server refuses physical replication, every earlier version is `rewound`.
