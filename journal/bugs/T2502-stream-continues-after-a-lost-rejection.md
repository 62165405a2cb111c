# T2502: after a rewind, a resent rejection committed after its successor

**Found by** an independent model that tested the fix of T1704.

**Symptom.** A pipeline's delete was rejected, a rewind discarded an unrelated commit, and the same connection inserted the row. After the documented resend of both, the delete ran last, and removed the acknowledged row.

**Cause.** The rewind forgot the rejection that [T1](T1-resent-rejection-commits-late.md)'s fix stores, but the connection continued. For a rejection that was not stored yet, the fix of T1704 had caused that.

**Fix.** A rewind that discards the rejection of a pipeline without `?timeline` ends the open pipelines, as a failover does. No successor can then commit before the resend.

**Test.** `end_a_stream_whose_rejection_a_rewind_has_discarded` in `crates/primary`.

**Cost.** At such a rewind, the queued requests get 503 and are sent again.
