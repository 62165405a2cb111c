# U49: a rolling restart makes the other engines load its partitions

**Found by** the [runs on separate machines](../separate-machines.md).

**Symptom.** At the peak, the restart of one engine machine took up to 3 minutes, and a delivery 2.8 s. Engines that were all terminated together drained for 20 s or more.

**Cause.** `Placement::new` drops a draining engine at once, and its drain waited until third engines had rebuilt its standbys. After its return, everything moved back.
It was ready before it had standbys, so the next drain found none.

**Fix.** [A restart is not a removal](../rolling-restarts.md): `RestartingEngines` keeps the placement of a draining engine too.

**Cost.** The partitions of an engine that is stopped for good have one replica for 30 s, and then until the others have loaded them. An engine that joins a running cluster is ready at least 3 s later.

**Test.** `load_no_partition_on_other_engines_during_a_rolling_restart` in `crates/simulation`, which was an expected failure, and the three tests after it.
`keep_a_standby_on_a_draining_engine_until_its_replacement_is_open` in `crates/gateway` required the old behavior, and is now `..._until_its_promotion_is_answered`.
