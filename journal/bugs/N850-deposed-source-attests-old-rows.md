# N850: a deposed PostgreSQL source attests old rows

**Found** by an independent model that tested partitions with a recorded history.

**Symptom.** A site with an idle PostgreSQL, its source, a log server and a gateway was partitioned for 32 s, and the other site promoted its standby. For up to 1.6 s after the
log server rejoined, old rows were not `stale`, and a deleted member passed the guard.

**Cause.** The fix of [N800](N800-deposed-primary-attests-old-rows.md) assumed that a source's observations are true without an epoch. But it may observe a former primary.

**Fix.** The source limits the time of its observation as the simulated primary does.

**Test.** `stay_stale_when_the_log_server_of_a_source_without_a_quorum_rejoins` in `crates/simulation`.

**Cost.** That of N800.
