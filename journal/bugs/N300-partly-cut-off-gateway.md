# N300: a gateway kept its clients although another one was current

**Found by** an independent model that tested the newest fixes.

**Symptom.** A gateway lost its path to the machine with the engine and the other gateway, but not to the log. It stayed ready,
and its tab stayed `stale`.

**Cause.** The second fix of [N46](N46-cut-off-gateway-disconnects.md) took a majority of log servers as proof that no unreachable
gateway is current. That holds only for a partition with two sides.

**Fix.** Gossip also probes through other nodes. So a gateway that does not answer, but is still a member 6 s later,
ends the shared outage. The first fix applied that only to the log servers' majority, so two of three gateways that were cut off together
still kept their clients. It also counted from the outage's start, so a gateway that died during a long outage made the others close.

**Tests.** `end_a_shared_outage_if_the_only_other_gateway_stays_an_unreachable_member` and its neighbors in `server/outage.rs` cover the
decision. The partition itself needs a packet filter, and was run in network namespaces outside CI.

**Cost.** The gateway closes its connections after about 9 s instead of 2.5 s.
