# N921: a queued attestation of an earlier epoch counted as new

**Found by** an independent model that read the code for [N851](N851-delay-adopted-as-an-offset.md). It was not reproduced on real processes.

**Symptom.** An engine is paused, the writer changes, and the gateway then gets no attestation for 2 s. When the engine relays its backlog, old rows are
not `stale`, and an outdated guard can grant access.

**Cause.** After 2 s of silence a gateway accepts a lower epoch, since a restored log grants one. It assumed that this epoch began after its newest attestation.

**Fix.** Such an attestation is at least as old as [the relays' estimate](N798-first-attestation-counts-as-new.md), until a calibration ends.

**Test.** `keep_the_age_of_a_queued_attestation_of_an_earlier_epoch` in `crates/gateway`.

**Cost.** None.
