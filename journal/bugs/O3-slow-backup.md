# O3: a backup that outlasts the retention always fails

**Found by** a model that reproduced the admitted and suspected bugs.

**Symptom.** A large or distant log could not be backed up, because the version expired first.

**Cause.** Nothing told the log that a reader still needed that version.

**Fix.** A backup sends `HoldRetention` to every log server five times per second. The leader does not advance the horizon past a held
record. A hold ends 30 s after its last renewal, so a dead backup keeps nothing.

**Test.** `hold_the_retention_for_as_long_as_a_backup_runs` in `crates/backup`.

**Cost.** The log needs disk space for all changes during a backup.
