# N472: a keyless failover discards twice after a short pause

**Found by** an independent model that tested the fix of [N263](N263-pause-before-failover-response.md).

**Symptom.** The primary paused at about the fork's commit. The caller timed out without a byte, closed its connection, and retried.
After pauses of 0.6 s, 12 of 121 retries discarded commits again.

**Cause.** Any close of the connection confirmed the delivery, also one by a caller that had left. The timeout of 1 s missed a shorter pause, and one
that preceded the delivery.

**Fix.** The delivery is confirmed once the caller's socket has acknowledged every byte of the response (`SIOCOUTQ`). A closed socket answers with a
reset instead, however long the pause was. That also covers a response that the network loses, which was part of [L6](L6-retried-failover.md).
The server sends its FIN and its TLS `close_notify` only afterwards, since a caller that closes with unread bytes sends a reset and no acknowledgement.

**Rejected.** Looking for the caller's FIN before the write, since the pause can fall between the two. Requiring a FIN after the response, which would
also cover a response that is received and never read: callers that always close with a reset could then never request a second failover.

**Tests.** `report_no_acknowledgement_if_the_caller_has_left_during_a_pause` in `crates/runtime`, and
`discard_commits_once_for_a_keyless_failover_whose_response_the_network_loses` in `crates/primary`. They replace an expected failure that
called `confirm_delivery` itself, and so modeled the HTTP thread's mistake.

**Cost.** The primary steps down one round trip later, or after 1 s if the caller has left. The fix caused [N631](N631-caller-that-closes-with-a-reset.md).
