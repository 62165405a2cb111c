# N952: a restore during the upgrade confirms a lost commit above the anchor

**Found** by an independent model that tested the fixes of N702, N705 and N846.

**Symptom.** `76a3214` returned a version for a commit to an unpublished table. A restore lost only that commit, and the new release confirmed the version.

**Cause.** The check of [N702](N702-lost-commit-above-the-anchor.md) was skipped for a checkpoint that names no run.

**Fix.** It also runs for such a checkpoint, if the server has started after the anchor's time.

**Test.** `check_the_wal_above_the_anchor_of_a_checkpoint_without_a_run_after_a_restart` in `crates/postgres`.

**Cost.** If PostgreSQL restarts during the upgrade and refuses physical replication, the source can reload once.
