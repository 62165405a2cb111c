# N501: at the upgrade, a source deployed a directory that lacked a guard

**Found by** an independent model that tested the operator's tools.

**Symptom.** The first upgraded PostgreSQL source had older files without an `-- allow:` line. A user who had been refused could then read the rows.

**Cause.** The application of `76a3214` stores no files, so the directory was taken without the check of [X4](X4-outdated-directory.md).

**Fix.** The check also runs then. If it fails, the source uses the log's queries with the directory's other files, and reports the error.

**Test.** `keep_a_guard_that_the_first_release_has_stored` in `crates/postgres`.

**Cost.** None.

**Replaced** by [X4](X4-outdated-directory.md): a writer deploys its directory only into an empty log.
