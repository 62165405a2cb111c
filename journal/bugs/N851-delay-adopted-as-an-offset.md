# N851: a delay on a link was adopted as a clock offset

**Found by** an independent model that checked a record of clients' requests against the promises. The fix of [N802](N802-step-of-the-writer-clock.md) caused the first case.

**Symptom.** Deltas used 90% of a gateway's link, and one commit took over 5 s on it. Its tabs then got `current`, although every update was 6 to 7 s old.
A requested failover did the same while the deltas exceeded the link.

**Cause.** 5 s without an attestation, or a new epoch, started a calibration, which took any delay that did not fall for an offset of the writer's clock.

**First fix.** A silence starts a calibration only if a log server has seen it too, as it does when the writer's clock stops. It states that in `resumed_at_ms`.
A gateway also probes its links while it calibrates, and ends the calibration only with an attestation that a round trip shows to have taken less than 1 s on its link.

**Why it is safe.** Both conditions only keep the previous offset for longer, and a probe changes no state of an engine.

**Failed attempt.** A new epoch inherited a calibration that the link had prolonged, ended it with its first sample, and kept no sample. Three of 500 seeds showed the panic.

**Rejected.** Not counting the time in which bytes arrive, which covers neither a failover nor a burst on an engine's link.

That left the engines' links to the log, whose constant delay was adopted after a change of the writer.

**Fix.** [Age is now measured by round trips](../round-trip-age.md), so no offset exists.

**Test.** `keep_reporting_a_constant_delay_on_the_links_of_the_engines` in `crates/simulation`.
