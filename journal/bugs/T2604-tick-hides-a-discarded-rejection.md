# T2604: a tick hid the loss of a stored rejection

**Found by** an independent model that tested the core, as a remainder of [T2502](T2502-stream-continues-after-a-lost-rejection.md).

**Symptom.** With a query that reads `now()`, a rewind discarded the commit that had stored a pipeline's rejected delete, and the pipeline stayed open. After its insert and a resend of both, the delete ran last, and removed the acknowledged row.

**Cause.** The rewind assumed that the position after a rejection stores it. Ticks, deploys and copies take positions, and store no keys.

**Fix.** The commit that stores a rejection records its own position.

**Test.** `end_a_stream_whose_rejection_was_stored_after_a_tick_and_then_discarded` in `crates/primary`.
