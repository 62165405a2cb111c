# N801: consecutive failovers mark current results as stale

**Found by** an independent model that tested the fix of [N760](N760-pause-makes-old-attestations-fresh.md), which caused it.

**Symptom.** After about 15 requested failovers less than 1 s apart, a tab with current rows got `stale`.

**Cause.** Until 1 s of calibration has passed, an epoch is assumed to have begun at the last attestation of the previous one. No epoch lasted
that long, so the gaps between epochs accumulated as delay.

**Fix.** A new epoch continues the unfinished calibration of the previous one.

**Not fixed.** An epoch with a single attestation shows nothing about a backlog, and adds nothing to the calibration. A series of epochs shorter
than about 0.2 s still accumulates lag. That was not reproduced on real processes.

**Tests.** `calibrate_the_clock_across_short_epochs` and the expected failure `calibrate_the_clock_across_epochs_with_one_attestation` in `crates/gateway`.
