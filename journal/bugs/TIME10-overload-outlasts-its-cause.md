# TIME10: an overload outlasts its cause

**Found by** an independent model that tested the limits under load.

**Symptom.** With a schema without a tenant column, a surge of churn, a rewind and an engine's crash led to a collapse: 158,797 deliveries were missing 45 s after the
load had ended. That was one run.

**Cause.** From the code, and not confirmed for that run: gateways move single views, while engines pay per lane, so both replicas run most lanes during a recovery.
`is_standby_current` holds for every deferred lane, so views move to standbys that are far behind. Overdue plans drop no standbys.

**State.** Open. No fix has been attempted. A partition would have to be served, a standby or passive as a whole.

**Test.** The expected failure `recover_within_10_s_of_a_rewind_and_a_crash_of_a_busy_engine` in `crates/simulation`. The engines hold its load before the faults, and are
16 s behind 10 to 20 s after them.
