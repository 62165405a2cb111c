# N631: behind HAProxy, every keyless failover after the first was ignored

**Found by** an independent model that tested the fix of [N472](N472-close-counted-as-delivery.md), which caused it.

**Symptom.** Without any fault, 5 of 6 failovers on reused connections got status 200 with the first fork, and discarded nothing.

**Cause.** HAProxy's kernel delayed its acknowledgement, and HAProxy closed with a reset once it had the response. So no delivery was confirmed.

**Wrong guess.** That such callers are rare, and that new connections, which acknowledge at once, are the rule.

**Fix.** A reset that follows a successful write also confirms the delivery, unless a FIN preceded it. Linux reports `ECONNRESET` for the first and `EPIPE` for the second.
A caller that has left during a pause has sent either a FIN, or a reset that makes the write fail.

**Test.** `discard_further_commits_after_a_keyless_failover_whose_caller_resets_the_connection` in `crates/primary`.

**Cost.** A reset that crosses the response in the network, or whose FIN was lost, counted as a delivery: [N671](N671-reset-from-the-network.md).
