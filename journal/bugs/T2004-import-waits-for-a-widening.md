# T2004: an import during the load of a further column stalled unchanged queries

**Found by** an independent model that tested deploys.

**Symptom.** With 512 MiB per engine, 600,000 rows were imported into a partition of 2M rows while its further column was loaded. An unchanged query was `stale` for 4.5 to 5.4 s.

**Cause.** The input was paused until its changes were merged, and no merge starts during a replacement.

**Fix.** After a pause of 0.3 s, a replacement that only a pending deploy needs is discarded. It starts again 2 s after the last pause. Merging into both bases would need a second
kind of merge in the store. In the simulation, the delay fell from 7.7 s to 0.05 s.

**What remains.** So that the deploy ends, a replacement is suspended only for 15 s. A longer import waits for the rest of the load.

**Test.** `deliver_in_time_after_an_import_during_the_load_of_a_further_column` in `crates/simulation`.
Expected to fail: `deliver_in_time_after_a_long_import_during_the_load_of_a_further_column`.
