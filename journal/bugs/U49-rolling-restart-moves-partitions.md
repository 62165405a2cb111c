# U49: a rolling restart makes the other engines load its partitions

**Found by** the [runs on separate machines](../separate-machines.md).

**Symptom.** At the peak, the restart of one engine machine took up to 3 minutes, and a delivery 2.8 s.

**Cause.** `Placement::new` drops a draining engine at once, and its drain waits until third engines have rebuilt its standbys. After its return, everything moves back.

**State.** Open. No fix has been attempted. An engine that announces a restart could keep its placement for a grace period.

**Test.** The expected failure `load_no_partition_on_other_engines_during_a_rolling_restart` in `crates/simulation`.
