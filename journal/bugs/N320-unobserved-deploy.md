# N320: a standby that was cut off or down undid a later deploy

**Found by** an independent model that tested the log and the operator's tools.

**Symptom.** A standby had loaded release 2, and `livejoin deploy` then deployed release 3. On its takeover the standby deployed release 2,
if it had been cut off since its start, or down while all other nodes restarted. PostgreSQL sources did the same.

**Cause.** A writer took the history at its first contact with the log for the one at its start. And the log servers kept the reported
checksums of [X4](X4-outdated-directory.md) only in memory.

**Fix.** The log servers store the reports in the file `directory-checksums`. A deploy stores its Unix time, and a writer that started before that
marks its directory as outdated. With only that, a restart of the writer would forget the mark, so it is part of the stored report.

**Why it is safe.** Both changes only withhold the deploy of a directory. No commit depends on the file, and a corrupt one counts as empty.

**Limits,** listed with X4. Only clocks can order a deploy and the start of a writer without any contact. A stored time over 5 s in the future is ignored, so that a
wrong clock cannot block all edits. A writer's report is lost if all log servers are replaced while it is down.

**Tests.** `deploys::keep_a_deploy_that_precedes_the_first_contact_of_a_running_standby` and
`keep_a_deploy_that_follows_a_restart_of_all_other_nodes_while_the_standby_is_down` in `crates/primary`. On real processes, all three cases
served release 2 before the fix and release 3 after it, with primaries and with sources.

**Cost.** One small file, and one field in the link protocol. A writer whose clock is up to 5 s behind ignores an edit if it starts within that offset after a deploy.

**Replaced** by [X4](X4-outdated-directory.md): a writer deploys its directory only into an empty log.
