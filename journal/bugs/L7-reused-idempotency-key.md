# L7: a reused idempotency key drops a write

**Found by** a model that reproduced the admitted and suspected bugs.

**Symptom.** A transaction with the key of another one got 200 and that one's version, and wrote nothing.

**Cause.** The primary stored only the version with a key.

**Fix.** Commit `953ba5e` stores a hash of the operations too, and `IdempotentRequest::find_outcome` answers a mismatch with 409
`idempotency_key_reused`. Keys that `76a3214` stored have no hash, and match any request until they expire.

**Test.** `transactions::refuse_a_reused_key_and_members_that_would_be_ignored` in `crates/primary`.

**Cost.** One integer per stored key.
