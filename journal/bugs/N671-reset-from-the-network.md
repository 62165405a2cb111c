# N671: a reset from the network counted as the delivery of a failover

**Found by** an independent model that tested the fix of [N631](N631-caller-that-closes-with-a-reset.md), which caused it.

**Symptom.** The caller of a keyless failover with a lag of 3 got no byte, and retried. Six commits were discarded. Either a firewall had answered
the response with a reset, or the caller had closed its socket during a partition that lost its FIN.

**Cause.** Any reset without a FIN confirmed the delivery.

**First fix.** The primary sends the response's first byte alone, and waits for its acknowledgement. Only after that does a reset confirm the delivery.

**Rejected.** Withholding the last byte instead. A caller that reads only the status line would reset the connection before any acknowledgement,
and its next failover would be ignored, as in N631.

**What remained.** A fault of this kind that starts in the round trip between that acknowledgement and the arrival of the rest. The primary then sees
the same packets as from HAProxy.

**Failed attempt.** Only the acknowledgement number of the reset can differ, and Linux discards it. On loopback, one caller aborted after it had read 200 further bytes, and another
after its socket had dropped them. The sender saw the same in both cases: `ECONNRESET`, 200 bytes in `SIOCOUTQ`, and equal `tcpi_bytes_acked`, `tcpi_delivered` and `tcpi_segs_in`. Splitting the response
further only moves the ambiguity to its last segment. Reading the reset itself would need a raw socket, which the primary has no privilege for.

**Fix.** A lag now [requires a key](L6-retried-failover.md), and nothing inspects acknowledgements.

**Test.** `require_an_idempotency_key_for_a_failover_with_a_lag` in `crates/primary`.
