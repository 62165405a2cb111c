# N798: the first attestation after a start counts as new

**Found by** reading the code for [N760](N760-pause-makes-old-attestations-fresh.md). It was not reproduced on real processes.

**Symptom.** A gateway starts while its engines are paused. Until they have read their backlog, old rows are not `stale`, and an outdated guard can grant access.

**Cause.** The gateway had no earlier sample of the writer's clock, and `held_ms` excludes the time in the engine's socket.

**Fix.** Log servers and engines do have earlier samples. They now follow the writer's clock with the gateway's code, and pass on their estimate of the time in
queues as `queued_ms`. A node takes its first attestation to be that old, or as old as its own pause, until the delay has not fallen for 1 s.

**Why it is safe.** An attestation moves no frontier, and the estimate only makes a first one older. A wrong estimate ends with the calibration.

**Rejected.** Ignoring the first second of attestations, which would make every started gateway stale. Adding the estimate to `held_ms`: after a step of a clock,
running gateways would take it for the fastest sample, and report a delay for a minute.

**Tests.** `keep_the_age_of_a_queued_attestation_after_a_start` and the five tests after it in `crates/gateway`;
`report_the_queue_time_of_a_first_attestation_after_a_pause` in `crates/reader`. Five runs with a paused engine on real processes did not show the bug before
the fix, since the engine had read its backlog before its first answer.

**Cost.** One field in the link protocol. A gateway that starts within about 1 s after the end of an outage of the writer can be `stale` for 1 s.
