# TIME6: the crash of one engine makes the others unready

**Found by** an independent model that [ran the benchmark at full size](../full-size.md).

**Symptom.** The two engines of one machine crashed, and restarted after 1 s. All 24 engines failed `/readyz`, 5,656 inputs were loading, and the standbys needed over 70
s to return.

**Cause.** Placement treats a restart as a removal and an addition. The other engines gain partitions, and `set_owned_partitions` makes them unready until they have
loaded those.

**State.** Open. No fix has been attempted. An engine could keep its placement for a grace period, as for [U49](U49-rolling-restart-moves-partitions.md).

**Test.** The expected failure `keep_the_other_engines_ready_while_a_crashed_one_restarts` in `crates/simulation`.
