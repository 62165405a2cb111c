# The parts of an abandoned transaction stopped all commits

**Found by** an independent model that tested routings, by reading. The simulation confirmed it.

**Symptom.** A writer stored 1 GiB of parts and never appended their record. No later writer could commit, also after all servers restarted.

**Cause.** Only the next record deleted such parts, and a full server refused that record's parts.

**Fix.** A server deletes its pending parts if they exceed a flush, all belong to fenced epochs, and it has applied all its entries. No
record of those epochs can follow. Parts from before its start count as fenced once it has caught up, because
[no later proposal counts them](bugs/L5-delayed-append.md).

**Test.** `scenarios::commit_in_a_new_epoch_after_abandoned_parts_have_filled_all_buffers`. **Cost.** One more kind of journal event.
