# N991: an engine adopts its link's delay after a silence of the writer or the log

**Found by** an independent model that tested the fix of [N851](N851-delay-adopted-as-an-offset.md). It also occurs without that fix.

**Symptom.** Changes used 90 to 95% of the only engine's link of 2 Mbit/s, and the PostgreSQL source or the only log server paused for 5.5 s. The commits of that pause formed a
backlog. About 6 s later tabs got `current`, although every update was 4 to 5.5 s old. With three log servers it did not occur in two runs.

**Cause.** The log server reports the silence, which starts the engine's calibration. An engine does not probe its link, so it takes the constant delay for a step of the
writer's clock, and the gateway follows.

**Fix.** [Age is now measured by round trips](../round-trip-age.md), so an engine estimates nothing.

**Test.** `keep_reporting_a_constant_delay_on_the_links_of_the_engines` in `crates/simulation`.
