# H36: a deploy that compiles for over a second never succeeds

**Found by** an independent model that tested the log.

**Symptom.** Each attempt to deploy 15,000 queries caused a failover, and got 503.

**Cause.** The primary compiles on the thread that sends its heartbeats.

**Fix.** The runtime's keepalive renews the lease from another thread while one call occupies the node. A deploy also no longer
compiles its queries a second time if it adds no routing.

**Test.** `send_the_keepalive_while_a_call_occupies_the_node` in `crates/runtime`.

**Cost.** Transactions still wait while a deploy compiles.
