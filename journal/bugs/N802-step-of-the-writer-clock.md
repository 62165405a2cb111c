# N802: a step of the writer's clock counts as delay for a minute

**Found by** an independent model that tested the fix of [N760](N760-pause-makes-old-attestations-fresh.md), which made it worse.

**Symptom.** The only primary was suspended while its monotonic clock stopped, and kept its epoch. For 60 s afterwards, current results were
`stale`, and guarded queries got status 503.

**Cause.** The gateway measured the offset of the writer's clock again only after its own pause or in a new epoch. Otherwise the old offset
applied until attestations had arrived for 60 s.

**First fix.** A calibration also starts after 5 s without an attestation, [if a log server had none either](N851-delay-adopted-as-an-offset.md).

A step of 2 to 5 s remained, since its attestations arrive exactly as after the start of a constant delay.

**Fix.** [Age is now measured by round trips](../round-trip-age.md), which do not read the writer's clock.

**Test.** `become_current_one_round_trip_after_the_clock_of_the_writer_has_stopped` in `crates/simulation`.
