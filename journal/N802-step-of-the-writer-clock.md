# N802: a step of the writer's clock counts as delay for a minute

**Found by** an independent model that tested the fix of [N760](N760-pause-makes-old-attestations-fresh.md), which made it worse.

**Symptom.** The only primary was suspended while its monotonic clock stopped, and kept its epoch. For 60 s afterwards, current results were
`stale`, and guarded queries got status 503.

**Cause.** The gateway measured the offset of the writer's clock again only after its own pause or in a new epoch. Otherwise the old offset
applied until attestations had arrived for 60 s.

**Fix.** A calibration also starts after 5 s without an attestation, [if a log server had none either](N851-delay-adopted-as-an-offset.md).

**Cost.** After such an interval, a backlog that is relayed for 1 s at less than 1.1 times the writer's rate passes for a step, as after the gateway's own pause.

**Not fixed.** After a step of 2 to 5 s, results are `stale` for 60 s, although guards work. The attestations arrive exactly as after the start of a
constant delay on the links, which must be reported. A round trip to the writer was not tried. A longer step that stops the log server's clock too
is [N990](N990-suspended-writer-and-log.md).

**Tests.** `forget_a_step_of_the_writer_clock`, `report_a_constant_delay_for_the_clock_window` and the expected failure
`forget_a_short_step_of_the_writer_clock` in `crates/gateway`.
