# N920: the primary's round trip to the log counts as lag

**Found by** an independent model that suspected it after the fix of [N800](N800-deposed-primary-attests-old-rows.md), which caused it. Another confirmed it in the simulation.

**Symptom.** With a delay of 0.7 s or more in each direction between the simulated primary and the log, current results are `stale`: for a minute, and from about 0.8 s on also later.
With 0.6 s they are not. The PostgreSQL source has [the same rule](N850-deposed-source-attests-old-rows.md). A queue on a link with a low rate has the same effect.

**Cause.** A primary attests its head only up to 300 ms after it sent the last heartbeat that was answered. The gateway adds the attestation's own delay to that round trip.

**Not fixed.** Crediting the round trip to the primary would let a deposed one attest old rows for that much longer. A fix needs a log server that proves
the epoch to be current when an attestation arrives, which was not tried.

**Test.** The expected failure `report_no_staleness_on_slow_links_of_the_primary` in `crates/simulation`.
