# N990: a suspension of the writer and the log counts as delay for a minute

**Found by** an independent model that tested the fix of [N851](N851-delay-adopted-as-an-offset.md), which caused it.

**Symptom.** The writer and the only log server shared a machine, which was suspended for 8 or 35 s while its monotonic clock stopped. For 60 s afterwards,
current results were `stale`, and after the longer suspension guarded queries got no answer. It did not occur with three log servers on other machines.

**Cause.** Since that fix, engines and gateways calibrate after a silence only if a log server has measured it too. This one's clock had stopped as well, so the
attestations arrive exactly as after the start of a constant delay on the engine's link, which must be reported.

**Fix.** [Age is now measured by round trips](../round-trip-age.md), which read neither clock.

**Test.** `become_current_one_round_trip_after_the_clock_of_the_writer_has_stopped` in `crates/simulation`.
