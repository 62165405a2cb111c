# N263: a keyless failover discards twice although no response was written

**Found by** an independent model that tested the fix of [L6](L6-retried-failover.md).

**Symptom.** The primary paused or crashed within about 1 ms after a failover's fork. The caller got no byte, and its retry discarded commits again.

**Cause.** The primary reported the result as delivered when it handed it to the HTTP thread.

**Fix.** The response has `Connection: close`, since hyper reports no write but closes the connection only after it. The primary then reports
the delivery and steps down, and adds no record until then. After 1 s it steps down without a report, because the caller may have given up.

That still counted a close by a caller that had left, which [N472](N472-close-counted-as-delivery.md) fixes.
A crash is covered: with real primaries that were killed around the response, 19 of 183 retries discarded twice before the fix, and 0 of 153 after it.

**A lead that is no loss.** A key that was sent with a lag of 0 is accepted again with a lag of 5. The second request is no retry, and discards
its commits once. Storing the first key would make every such failover take a position, so that stays.

**Tests.** `failovers::discard_commits_once_for_a_keyless_failover_whose_primary_pauses_before_the_response` and
`discard_further_commits_for_each_keyless_failover_whose_response_was_written` in `crates/primary`.

**Cost.** If the primary crashes just after the response, the next keyless failover with the same lag within 5 minutes returns the earlier fork.
