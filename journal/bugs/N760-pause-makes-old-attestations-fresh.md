# N760: after a pause, old attestations counted as new

**Found by** an independent model that checked a record of clients' requests against the promises.

**Symptom.** A machine with a gateway and an engine was paused for 45 s. For 0.2 s afterwards, a member who had been deleted 33 s earlier passed
the guard, and answers that were 45 s old were not `stale`.

**Cause.** The engine relayed the attestations that had waited in its socket. The gateway had dropped the offset of the writer's clock, and one sample
is no bound on the transit time. It dropped the offset in three cases: after its own pause, after 60 s without an attestation, and with a new epoch.

**First fix.** After a pause the old offset applies until attestations have arrived for 1 s without their delay falling by 100 ms. That tells a step of the
clock from a backlog. Until the same holds for a new epoch, it is assumed to have begun at the last attestation of the previous one.
Samples expire only by the time in which attestations arrive.

The other places that discount a pause (the silence of a gateway's links, elections, membership) only postpone a failure detection.

**Rejected.** Never dropping the offset: a step of the gateway's clock would block guards for a minute. A round trip to the writer: it needs a new
message through engines and log servers.

That fix missed a pause during which the machine's monotonic clock stops.

**Fix.** [Age is now measured by round trips](../round-trip-age.md), so only the gateway's clock matters. The runtime adds to it the larger advance of `CLOCK_BOOTTIME` and the wall clock.

**Tests.** `count_a_suspension_of_the_machine_as_lag` in `crates/gateway`, and `count_the_larger_advance_of_the_boot_clock_and_the_wall_clock` in `crates/runtime`. No real machine was suspended.

**Cost and limit.** A forward step of the wall clock counts as lag for one round trip. A pause that no clock of the machine shows is noticed only by the next round trip.
