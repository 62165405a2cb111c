# E2: a constant delay was forgotten after a minute

**Symptom.** Without any fault, updates that were 4 s old were `current` after 72 s.

**Cause.** A gateway took the fastest attestation of the last minute for the offset of the writer's clock.

**Fix.** [Age is measured by round trips](../round-trip-age.md).

**Tests.** `keep_reporting_a_constant_delay_on_the_links_of_the_engines` in `crates/simulation`, and `count_a_constant_delay_as_lag_indefinitely` in `crates/gateway`.
