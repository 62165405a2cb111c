# D9: a scan in a slot's first snapshot could corrupt the table

**Cause.** That snapshot has every decoded commit, also one that `pg_xact` does not have yet. A scan then marks its rows as aborted, for all
sessions. PostgreSQL's commit `5ff6a3d3f8f` makes the slot's creation wait. It is in 15.20, and not in 15.18 or 18.6.

**Fix.** The source [already waited](Q-invisible-commit-in-snapshot.md) for those commits, but after the scan. It now waits directly after the slot's creation,
since its catalog queries are scans too. That also replaces a catalog check for an invisible attach.

**Test.** `scan_a_snapshot_only_once_its_commits_are_visible` holds a commit by a missing synchronous standby, and finds no scan in the server's log. Without the fix it
fails on 18.6. On 15.20 the server waits itself, so it passes either way. The corruption itself needs an injection point, and was not reproduced.
