# N846: an anchor with an old origin time skips the check of the WAL

**Found by** an independent model that tested the fix of N824.

**Symptom.** As in [N702](N702-lost-commit-above-the-anchor.md), a restore lost a commit to an unpublished table, and it was confirmed. The anchor
came from a subscription that applied its backlog after a restart.

**Cause.** The anchor is attributed to a run by its time, which was the origin's and preceded the server's start.

**Fix.** A session reads the flush LSN before its first marker. The WAL from there on is its run's, so a sampled commit above it stores that run,
whatever its time. The anchor belongs to the run if such a sample is at or below it. Only a commit of the backlog without an origin is still
attributed by its time.

Skipping the check was wrong for any anchor of an earlier run, too. So a keepalive now advances the log only once the anchor is above that
flush LSN, and the WAL between the anchor and the log's head has no restart. If the head is above an anchor of an earlier run all the same,
the next run causes a reload.

**Tests.** `report_a_lost_commit_above_an_anchor_with_an_old_origin_time_as_rewound`, and in `crates/postgres`
`attribute_a_commit_with_an_old_origin_time_to_the_run_of_its_lsn`.

**Cost.** Two optional fields per sample in the checkpoint. While a session reads its backlog, only commits advance the log. A streamed commit without
rows also passed the anchor, and so could cause a reload: [N950](N950-streamed-commit-passes-the-anchor.md).
