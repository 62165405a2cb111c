# TIME6: the crash of one engine makes the others unready

**Found by** an independent model that [ran the benchmark at full size](../full-size.md).

**Symptom.** The two engines of one machine crashed, and restarted after 1 s. All 24 engines failed `/readyz`, 5,656 inputs were loading, and the standbys needed over 70
s to return.

**Cause.** Placement treats a restart as a removal and an addition. The other engines gain partitions, and `set_owned_partitions` makes them unready until they have
loaded those.

**Fix.** `RestartingEngines` lists an engine that was ready as ready while it is absent, for up to 5 s, and while it joins again, for up to 60 s. Engines and
gateways compute their placement from that list, so nothing moves unless the engine stays away.

**Cost.** Its partitions have one replica meanwhile. If both replicas restart, their views wait ([T1201](T1201-both-replicas-keep-their-placement.md)).

**Test.** `keep_the_other_engines_ready_while_a_crashed_one_restarts` in `crates/simulation`. `load_gained_partitions_only_after_the_failover` took unreadiness as
the sign that no load had ended, and now counts the loads.
