# N940: a gateway that started during a delay forgot it after 1 s

**Found by** an independent model that tested the fix of [N798](N798-first-attestation-counts-as-new.md).

**Symptom.** The links from the log to the engine had a constant or growing delay, and a gateway started. After 1.5 s, its answers were up to 42 s old and not `stale`,
and a deleted member passed the guard.

**Cause.** The gateway used the engine's estimate only for its first attestation, and its calibration took a delay that did not fall for an offset.

**Fix.** [Age is now measured by round trips](../round-trip-age.md), which need no calibration.

**Test.** `keep_reporting_a_constant_delay_on_the_links_of_the_engines` in `crates/simulation`.
