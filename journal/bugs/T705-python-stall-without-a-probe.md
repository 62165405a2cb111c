# T705: the Python client takes a stalled link for a quiet query

**Found by** an independent model that tested the fixes of guards and clients. It is open.

**Symptom.** After the link stalled for 7 s, the loop got four superseded results without a `stale_cause`, and then the current one.

**Cause.** A probe starts only after a change has arrived, so the stall counts as a time with empty buffers.

**Fixes to try.** A probe before the first result after a silence, which costs a round trip; or treating an overdue heartbeat as a backlog.

**Test.** The expected failure `test_mark_the_first_delayed_result_after_a_stall_without_a_probe`.
