# N990: a suspension of the writer and the log counts as delay for a minute

**Found by** an independent model that tested the fix of [N851](N851-delay-adopted-as-an-offset.md), which caused it.

**Symptom.** The writer and the only log server shared a machine, which was suspended for 8 or 35 s while its monotonic clock stopped. For 60 s afterwards,
current results were `stale`, and after the longer suspension guarded queries got no answer. It did not occur with three log servers on other machines.

**Cause.** Since that fix, engines and gateways calibrate after a silence only if a log server has measured it too. This one's clock had stopped as well, so the
attestations arrive exactly as after the start of a constant delay on the engine's link, which must be reported.

**Open.** No fix was tried. The fix of N851 stays, since that bug reported old rows as current, and this one only reports current rows as old. If engines probed their links as
gateways do, any silence of 5 s could start a calibration.

**Test.** The expected failure `forget_a_common_step_of_the_writer_and_log_clocks` in `crates/gateway`.
