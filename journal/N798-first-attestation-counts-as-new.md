# N798: the first attestation after a start counts as new

**Found by** reading the code for [N760](N760-pause-makes-old-attestations-fresh.md). It was not reproduced on real processes.

**Symptom.** A gateway starts while its engines are paused. Until they have read their backlog, old rows are not `stale`, and an outdated guard can grant access.

**Cause.** The gateway has no earlier sample of the writer's clock, and `held_ms` excludes the time in the engine's socket.

**Not fixed.** Ignoring the first second of attestations would make every started gateway stale, or unready, for that long. A round trip to the writer was not tried.

**Test.** The expected failure `keep_the_age_of_a_queued_attestation_after_a_start` in `crates/gateway`.
