# N46: a healthy gateway closes its connections during other nodes' faults

**Found by** the checker of random histories, in two of six runs. An independent model that checked a recorded history saw it too.

**Symptom.** A gateway without a fault of its own closed its connections with 1012. No result was wrong. `76a3214` kept them open.

**Cause.** A gateway counted as [cut off](../../docs/reference/protocol.md#errors) if no engine followed the log and some engine did not answer. The
loss of all engines, or of one during an outage of the log, looks the same from its links.

**Fix.** Closing helps only if another gateway does better. So a gateway without a current engine requests the other gateways' reports. If
none is current, and it reaches a majority of them or of the log servers, it keeps its clients. At first only a single gateway asked the log
servers. Four of nine random histories still failed, and in the one with logs, a partition had the engines and the other gateway. Each such round restarts the 2.5 s, so the gateway that recovers first does not make the others close. Results stay marked as stale.

**Rejected by reasoning.** A majority of the member list: gossip probes two nodes per second, so an isolated node of a large cluster keeps
its majority for over 10 s. A majority of the engines: it cannot tell that all have failed.

**Test.** `procedures::keep_connections_while_no_gateway_reaches_an_engine` in `crates/livejoin/tests/operations`.

**Cost.** During an outage each gateway requests up to five reports per second from every other. An only gateway that loses the engines but
not the log stays ready. A healthy gateway still closes if half of the gateways and most log servers fail during such an outage, which it cannot tell from a partition.

**Expected failure** for what remains: `keep_a_gateway_ready_while_most_nodes_of_every_role_are_down`.
