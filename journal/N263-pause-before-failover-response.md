# N263: a keyless failover discards twice although no response was written (open)

**Found by** an independent model that tested the fix of [L6](L6-retried-failover.md).

**Symptom.** The primary paused or crashed within about 1 ms after a failover's fork. The caller got no byte, and its retry discarded commits again.

**Cause.** The primary reports the result as delivered when it hands it to the HTTP thread.

**Fix.** None was tried. The report and the response cannot be atomic. Reporting after the write would make that window ignore an intended
failover instead, which is safer, but the step down would have to wait for the HTTP thread. An `Idempotency-Key` has no such window.

**Test.** `failovers::discard_commits_once_for_a_keyless_failover_whose_primary_pauses_before_the_response` is the expected failure.
