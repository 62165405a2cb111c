# N921: a queued attestation of an earlier epoch counted as new

**Found by** an independent model that read the code for [N851](N851-delay-adopted-as-an-offset.md). It was not reproduced on real processes.

**Symptom.** An engine is paused, the writer changes, and the gateway then gets no attestation for 2 s. When the engine relays its backlog, old rows are
not `stale`, and an outdated guard can grant access.

**Cause.** After 2 s of silence a gateway accepts a lower epoch, since a restored log grants one. It assumed that this epoch began after its newest attestation.

**Fix.** [Age is now measured by round trips](../round-trip-age.md). An attestation is as old as its probe, whatever its epoch.

**Test.** `ignore_the_answer_to_an_older_or_unsent_probe` in `crates/gateway`.
