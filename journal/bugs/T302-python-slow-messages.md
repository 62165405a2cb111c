# T302: the Python client took a slow message for empty buffers

**Found by** an independent model that tested the fixes of the clients and of confirmations.

**Symptom.** On a link where each message took over 0.4 s, rows that were 10 s old had no `stale_cause`.

**Cause.** Waits without a complete message counted as an empty socket, and suppressed the probes.

**Fix.** A change always starts a probe, up to four per second, and no wait counts while one is unanswered.

**Test.** `test_mark_the_rows_if_messages_arrive_slowly_in_front_of_a_probe`.
