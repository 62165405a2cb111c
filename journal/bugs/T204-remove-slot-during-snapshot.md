# T204: `remove-slot` dropped the slot of a running snapshot

**Found by** an independent model that tested the operator's tools.

**Symptom.** The command succeeded, and the source then created the slot and the publication again.

**Cause.** It tested only `active_pid`, which is NULL until the stream starts.

**Fix.** The source's backends hold a shared advisory lock of the slot, and the command takes it exclusively.

**Tests.** `refuse_to_remove_the_slot_of_a_source_that_copies_a_snapshot`.

**Cost.** The refusal takes 1 s.
