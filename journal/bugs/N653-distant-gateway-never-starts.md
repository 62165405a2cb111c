# N653: a gateway never became ready at a round trip of 400 ms

**Found by** an independent model that tested the promises.

**Symptom.** A restarted gateway logged `log=Unconfirmed`, and served nothing after 45 s. From 600 ms it also logged `cannot join the cluster: timed out`.

**Cause.** As in [N542](N542-no-link-over-a-long-round-trip.md), one fixed timeout covered five round trips: 2 s for the report of a log server
([N322](N322-gateway-adopts-empty-log.md)), and 3 s for a membership sync. Also, a check of the log expired after 1.5 s, which is less than the next one takes.

**Fix.** Both timeouts grow by eight times the duration of the TCP handshake, and at most by 8 s. Until a gateway has its first log, the newest check does not expire.
That is as safe as adopting the log at the time of that check, and the engine must still be in contact with it.

**Rejected.** A longer fixed timeout: each attempt with a paused or unreachable log server would take that long.

**Tests.** `complete_an_exchange_whose_round_trips_exceed_the_base_timeout` in `crates/runtime`, and `expire_a_check_only_after_the_first_log` in `crates/gateway`.

**Cost and limits.** An attempt whose SYN was retransmitted can take 8 s longer to fail. A TCP proxy near the gateway hides the round trip.
The reports for `livejoin status` and for the detection of a shared outage keep their fixed timeouts, since their callers wait for the slowest node.
