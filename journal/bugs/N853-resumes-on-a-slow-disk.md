# N853: resumes on a slow disk ended subscriptions at the memory budget

**Found by** an independent model that tested the fix of [N810](N810-round-robin-resumes-abort.md).

**Symptom.** An engine was at 69% of its budget, and each disk read took 200 ms. Eight tabs resumed together, its memory grew by over 100 MiB, and subscriptions ended with `unavailable`.

**Cause.** A read that waited for its base kept its operator state, while the next reads built theirs.

**Fix.** From 65% of the budget, only the oldest read with operator state runs, and the others also wait for its disk reads.

**Test.** `start_no_evaluation_beside_one_that_waits_for_the_disk_while_memory_is_low` in `crates/engine`.

**Cost.** From 65% of the budget, the disk reads of old resumes no longer overlap.
