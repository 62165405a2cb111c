# N940: a gateway that started during a delay forgot it after 1 s

**Found by** an independent model that tested the fix of [N798](N798-first-attestation-counts-as-new.md).

**Symptom.** The links from the log to the engine had a constant or growing delay, and a gateway started. After 1.5 s, its answers were up to 42 s old and not `stale`,
and a deleted member passed the guard.

**Cause.** The gateway used the engine's estimate only for its first attestation, and its calibration took a delay that did not fall for an offset.

**Fix.** A gateway's calibration does not end while the engine reports a delay of 2 s or more. An engine now also notices a step of its own clock in a poll, so that it
does not report that step for a minute.

**Test.** `keep_a_constant_delay_of_the_engine_after_a_start` in `crates/gateway`.

**Cost.** A [short step of the writer's clock](N802-step-of-the-writer-clock.md) also affects a gateway that starts in the following minute.
An engine itself can still [adopt such a delay](N851-delay-adopted-as-an-offset.md).
