# N760: after a pause, old attestations counted as new

**Found by** an independent model that checked a record of clients' requests against the promises.

**Symptom.** A machine with a gateway and an engine was paused for 45 s. For 0.2 s afterwards, a member who had been deleted 33 s earlier passed
the guard, and answers that were 45 s old were not `stale`.

**Cause.** The engine relayed the attestations that had waited in its socket. The gateway had dropped the offset of the writer's clock, and one sample
is no bound on the transit time. It dropped the offset in three cases: after its own pause, after 60 s without an attestation, and with a new epoch.

**Fix.** After a pause the old offset applies until attestations have arrived for 1 s without their delay falling by 100 ms. That tells a step of the
clock from a backlog. Until the same holds for a new epoch, it is assumed to have begun at the last attestation of the previous one.
Samples expire only by the time in which attestations arrive.

The other places that discount a pause (the silence of a gateway's links, elections, membership) only postpone a failure detection.

**Rejected.** Never dropping the offset: a step of the gateway's clock would block guards for a minute. A round trip to the writer: it needs a new
message through engines and log servers.

**Tests.** `keep_the_age_of_attestations_that_were_queued_during_a_pause` and `forget_a_step_of_the_own_clock` in `crates/gateway`.
Two older tests expected one sample to set a new offset, and now supply a series.

**Cost and limits.** After a change of the writer or a step of the clock, staleness ends about 1 s later. A backlog that is relayed for 1 s at less than
1.1 times the writer's rate passes for a step. A pause during which the machine's monotonic clock stops is not noticed.
[N798](N798-first-attestation-counts-as-new.md) is the case of a gateway that starts meanwhile.
