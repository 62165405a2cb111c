# N100: the fork after an accepted loss took the epoch of a running primary

**Found by** an independent model that tested the fix of [L9](L9-two-empty-voters.md).

**Symptom.** The lost records had granted the next epoch to a standby. After `--accept-data-loss`, that primary stayed active on the lost
history, and answered a retry of a lost commit with status 200.

**Cause.** The fork skipped timelines, but ended the writer's epoch by adding one. The log confirms an epoch by its number.

**Fix.** `Command::GrantEpochAbove` raises the epoch above `lost_timeline << 20`. That is safe because epochs only need to increase, and
the number is in the replicated command, so every server applies the same one. Each later loss has a greater `lost_timeline`
([N101](N101-second-announced-restore.md)), which leaves a million epochs per timeline between them.

**Test.** `accepted_losses::reuse_no_epoch_that_the_lost_records_granted`. `rebuild_two_erased_voters_from_the_third` expects the new numbers.

**Cost.** One more kind of entry in the journal, and epochs of 16 digits after an accepted loss.
