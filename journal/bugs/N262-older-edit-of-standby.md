# N262: a rolling restart keeps an abandoned release

**Found by** an independent model that tested the fix of [X4](X4-outdated-directory.md).

**Symptom.** Only the standby had been restarted with release 2. Then both primaries were restarted in turn with release 3. The standby took over and
deployed release 2, which stayed in use. `livejoin deploy` corrects that.

**Cause.** A writer does not deploy its directory if anything was deployed since its start, even files that were read before it.

**Fix.** A deploy of a directory stores how long its writer had run, by the monotonic clock, and the checksums that it was told at its start.
A writer that sees this deploy while it has run for less, and whose checksum is not among those, has read its files later. Its edit stays due.

**Limits.** In doubt the log's application stays: if the writer sees the deploy late, or if the deploy superseded its checksum before it first read the log.

**Tests.** `deploys::deploy_the_newest_edit_although_the_standby_first_deploys_an_older_one` and
`keep_the_newest_edit_although_the_standby_restarts_later_with_its_earlier_one` in `crates/primary`. Two schedules on real processes served
release 3 both before and after the fix, so only the first test shows the difference.

**Cost.** Two fields in the stored application.
