# T801: the fix of PG11 made healthy tabs `stale`

**Found by** an independent model that tested the fixes of locks and leases. `540a432` does not have this bug.

**Symptom.** With 5,000 to 7,000 partitions, tabs were `stale` in 9 to 31% of the samples, although no delivery took over 1.25 s.

**Cause.** The source observes one flush position per batch, and the next batch attests it. So the newest attestation aged by two intervals of 1 s and their checks.

**Fix.** A check and its delay take at most 0.7 s together, or the check and the 100 ms of `540a432`.

**Test.** `fit_two_slow_checks_and_their_delays_into_the_staleness_threshold`. It replaces the two expected counts that encoded the cap of 1 s.

**Cost.** The checks exceed a tenth of a core from 70 ms each, instead of 100 ms.
