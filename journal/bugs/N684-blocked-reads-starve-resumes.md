# N684: two blocked resumes starved all others

**Found by** an independent model that tested the fix of [N523](N523-resumes-exceed-the-budget.md), which caused it.

**Symptom.** Two resumes each loaded 80 MB and waited for an unavailable stream. A third, of an unrelated table, got no answer until the fault ended.

**Cause.** Each blocked read was cancelled to make room for the other, and became a retry. Retries start before the queue, which was therefore never reached.

**Fix.** A read that is cancelled while it is blocked goes to the end of the queue.

**Test.** `start_a_waiting_read_before_one_that_was_cancelled_while_blocked` in `crates/engine`.

**Cost and limit.** While the stream is unavailable, the two reads still load their other inputs in turn, without a delay.
