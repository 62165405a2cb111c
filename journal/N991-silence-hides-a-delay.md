# N991: an engine adopts its link's delay after a silence of the writer or the log

**Found by** an independent model that tested the fix of [N851](N851-delay-adopted-as-an-offset.md). It also occurs without that fix.

**Symptom.** Changes used 90 to 95% of the only engine's link of 2 Mbit/s, and the PostgreSQL source or the only log server paused for 5.5 s. The commits of that pause formed a
backlog. About 6 s later tabs got `current`, although every update was 4 to 5.5 s old. With three log servers it did not occur in two runs.

**Cause.** The log server reports the silence, which starts the engine's calibration. An engine does not probe its link, so it takes the constant delay for a step of the
writer's clock, and the gateway follows.

**Open.** No fix was tried. It is a further trigger of what remains of N851, and needs probes on the engines' links.

**Test.** The expected failure `report_the_delay_on_an_engine_link_after_a_silence_of_the_writer` in `crates/gateway`.
