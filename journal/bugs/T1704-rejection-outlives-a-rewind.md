# T1704: a rejection outlived the rewind of its cause

**Found by** an independent model that read the fix of [T1](T1-resent-rejection-commits-late.md), which had caused it. No release has it.

**Symptom.** A pipelined insert was rejected with `duplicate_key`, and a rewind discarded the conflicting row. Sent again with its key, it got the same error, although the row did not exist.

**Cause.** A rejection waits in memory for the next commit. A rewind restored the stored ones, but left that one, and the first commit of the new timeline stored it.

**Fix.** A rewind drops the waiting rejections. That alone caused [T2502](T2502-stream-continues-after-a-lost-rejection.md).

**Test.** `forget_the_rejection_of_a_pipelined_transaction_whose_cause_a_rewind_has_discarded` in `crates/primary`.
