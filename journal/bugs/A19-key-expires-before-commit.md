# A19: an idempotency key expires before its commit

**Found by** an independent model that tested the log.

**Symptom.** After an outage of the log of 335 s, a retry committed a second time, over another client's write.

**Cause.** The age of a key was measured from the execution of its transaction.

**Fix.** A bucket of keys starts to age only once its last write is committed.

**Test.** `stalls::keep_an_idempotency_key_whose_commit_waited_for_longer_than_its_retention` in `crates/primary`.

**Cost.** None.
