# N262: a rolling restart keeps an abandoned release (open)

**Found by** an independent model that tested the fix of [X4](X4-outdated-directory.md).

**Symptom.** Only the standby had been restarted with release 2. Then both primaries were restarted in turn with release 3. The standby took over and
deployed release 2, which stayed in use. `livejoin deploy` corrects that.

**Cause.** A writer does not deploy its directory if anything was deployed since its start, even files that were read before it.

**Fix.** None was tried. It needs an order of the writers' starts.

**Test.** `deploys::deploy_the_newest_edit_although_the_standby_first_deploys_an_older_one` is the expected failure.
