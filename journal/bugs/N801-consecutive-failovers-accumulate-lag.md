# N801: consecutive failovers mark current results as stale

**Found by** an independent model that tested the fix of [N760](N760-pause-makes-old-attestations-fresh.md), which caused it.

**Symptom.** After about 15 requested failovers less than 1 s apart, a tab with current rows got `stale`.

**Cause.** Until 1 s of calibration has passed, an epoch is assumed to have begun at the last attestation of the previous one. No epoch lasted
that long, so the gaps between epochs accumulated as delay.

**First fix.** A new epoch continues the unfinished calibration of the previous one.

Epochs with a single attestation still accumulated lag.

**Fix.** [Age is now measured by round trips](../round-trip-age.md), which need no calibration.

**Test.** `report_no_staleness_across_consecutive_failovers` in `crates/simulation`. It checks that each of its 60 failovers happens, and it fails
with a planted defect that adds the gap between two epochs to the lag. It was not run on the deleted code.
