# N920: the primary's round trip to the log counts as lag

**Found by** an independent model that suspected it after the fix of [N800](N800-deposed-primary-attests-old-rows.md), which caused it. Another confirmed it in the simulation.

**Symptom.** With a delay of 0.7 s in each direction between the writer and the log, current results were `stale`.

**Cause.** A writer must confirm its epoch before it attests a version. Crediting that round trip to it would let a deposed one attest old rows for that much longer.

**State.** Open. Since [age is measured by round trips](../round-trip-age.md), the probe and its answer also cross that link, so the computed threshold is about 0.4 s in each direction. It is
[documented](../../docs/limits.md#staleness).

**Test.** `report_no_staleness_with_a_round_trip_of_600_ms_to_the_writer` in `crates/simulation` passes. It had replaced the expected failure
`report_no_staleness_on_slow_links_of_the_primary`, with 0.8 s in each direction, which is restored unchanged.
