# N242: directories of `5d05f6e` were reported as corrupt

**Found by** an independent model that tested upgrades.

**Symptom.** After an upgrade from `5d05f6e`, no log server started.

**Cause.** The fix of [A16](A16-restored-disks.md) added a field to the stored `VoterRegistry` without a new format version.

**Fix.** Format version 4. The checkpoint and the journal event of version 3 are converted. The new fields of the application have defaults, and backups are unchanged.

**Test.** `open_a_log_of_format_version_3`, with directories that `5d05f6e` wrote.

**Cost.** `5d05f6e` refuses the upgraded directories.
