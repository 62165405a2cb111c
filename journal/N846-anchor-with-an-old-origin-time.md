# N846: an anchor with an old origin time skips the check of the WAL

**Found by** an independent model that tested the fix of N824.

**Symptom.** As in [N702](N702-lost-commit-above-the-anchor.md), a restore lost a commit to an unpublished table, and it was confirmed. The anchor
came from a subscription that applied its backlog after a restart.

**Cause.** The anchor is attributed to a run by its time, which was the origin's and preceded the server's start.

**Fix.** None was attempted. The anchor could be attributed by its LSN.

**Test.** The expected failure `attribute_a_commit_with_an_old_origin_time_to_the_run_of_its_lsn` in `crates/postgres` shows the wrong attribution.
