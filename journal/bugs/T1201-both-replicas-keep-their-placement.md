# T1201: a partition has no engine while both its replicas keep their placement

**Found by** an independent model that tested the fix of [TIME6](TIME6-crash-makes-all-engines-unready.md).

**Symptom.** Two of four engines restarted and could not reach the log. The tabs of the partitions that they shared waited 60.9 s, against 0.8 s with `540a432`. If both were lost
for good, the wait was 8.3 s instead of 3.3 s.

**Cause.** `RestartingEngines` kept both in the placement for its whole timeouts, and a gateway takes a substitute only if that has the partition.

**Fix.** If the restarting engines are in several failure domains, and at least as many others are ready, an absent one loses its partitions at once, and a joining one after 5 s. The two
cases now take 5.4 and 3.2 s (one run each, on a shared machine).

If most engines restarted and could not become ready, the few others still took over only after 60 s. A shorter time would make the first engines of a slow restart load all partitions.
A gateway can tell the two cases apart: an engine that is loading answers on its link, and one without the log does not. So it removes a joining engine whose link is down 5 s after
the join, and its fetches make the others load what its views need.

**Test.** `take_over_early_from_a_minority_with_both_replicas_of_a_partition` in `crates/cluster`, and
`take_over_within_10_s_from_a_majority_that_restarts_and_stays_unready` in `crates/simulation`, which was an expected failure with a wait of 61 s.
