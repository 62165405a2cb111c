# N798: the first attestation after a start counts as new

**Found by** reading the code for [N760](N760-pause-makes-old-attestations-fresh.md). It was not reproduced on real processes.

**Symptom.** A gateway starts while its engines are paused. Until they have read their backlog, old rows are not `stale`, and an outdated guard can grant access.

**Cause.** The gateway had no earlier sample of the writer's clock, and `held_ms` excludes the time in the engine's socket.

**First fix.** Log servers and engines estimated the time in their queues, and passed it on.

**Fix.** [Age is now measured by round trips](../round-trip-age.md). A starting gateway trusts only the answers to its own probes.

**Test.** `answer_no_probe_from_an_earlier_request` in `crates/protocol`.
