# T2602: a rewind kept a pipeline open whose rejection had been replayed

**Found by** an independent model that tested the core, as a remainder of [T2502](T2502-stream-continues-after-a-lost-rejection.md).

**Symptom.** After a failover, a resent delete got its stored rejection. A rewind discarded that, and the same connection inserted the row. After another resend of both, the delete ran last, and removed the acknowledged row.

**Cause.** Only a new rejection was noted for the next rewind. The replay returned earlier, and the new primary knew nothing of its predecessor's.

**Fix.** Every rejection that a pipeline gets is noted in one place, whether it is new or replayed.

**Test.** `end_a_stream_whose_replayed_rejection_a_rewind_has_discarded` in `crates/primary`.

**Cost.** A rewind to before a replay ends the pipelines, even if the stored rejection survives.
