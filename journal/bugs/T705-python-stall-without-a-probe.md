# T705: the Python client takes a stalled link for a quiet query

**Found by** an independent model that tested the fixes of guards and clients.

**Symptom.** After the link stalled for 7 s, the loop got four superseded results without a `stale_cause`, and then the current one.

**Cause.** A probe starts only after a change has arrived, so the stall counts as a time with empty buffers.

**Fix.** Only an answered probe shows that the link is not stalled. A result waits for one unless the last was sent less than 2 s ago. Treating an overdue heartbeat as a backlog would miss stalls of 2 to 5 s.

**Test.** `test_mark_the_first_delayed_result_after_a_stall_without_a_probe`, which was the expected failure.

**Cost.** The first result after 2 s without a change takes one more round trip.
