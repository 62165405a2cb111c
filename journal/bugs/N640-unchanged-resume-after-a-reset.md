# N640: a resume across the copy of a table aborted both engines

**Found by** an independent model that tested the fix of [N403](N403-repeated-past-read.md), which caused it.

**Symptom.** A resume of over 1,024 rows was due a reset, and its result returned to the token's value while the engine read the copy. An assertion failed.

**Cause.** The fetch then counted as unchanged and bypassed the queue of large results, but `compute_answer` returned the reset of its earlier turn.

**Fix.** The condition that bypasses the queue also selects the empty difference, so the two cannot disagree.

**Test.** `resume_a_large_result_that_returns_to_its_handle_during_the_read_of_a_copy` in `crates/simulation`.

**Cost.** None.
