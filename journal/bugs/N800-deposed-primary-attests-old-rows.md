# N800: a deposed primary attested old rows

**Found by** an independent model that tested pauses and partitions.

**Symptom.** A machine with the active primary, a log server, an engine and a gateway was partitioned for 32 s, and the standby took over.
For up to 1 s after the log server rejoined, old rows were not `stale`, and a deleted member passed the guard.

**Cause.** A primary attested its head as current until it was fenced, also without a quorum. A log server withholds attestations while it has
no contact with a leader, but the contact returns before it has applied the new epoch.

**Fix.** A primary answers [a probe](../round-trip-age.md) only after a later heartbeat has reached a quorum. That is one that a majority of the voters
answered, or a server that has reported its leadership for 2 s without interruption. The PostgreSQL source needed the same limit: [N850](N850-deposed-source-attests-old-rows.md).

**Rejected.** Counting only a majority: a primary that reaches only the leader keeps its epoch, and its results would be stale. Counting any leader:
after a pause, a deposed one still reports that it leads. Periodic epoch confirmations: they also drive the detection of stalls and slow leaders.

**Tests.** `stay_stale_when_the_log_server_of_a_deposed_primary_rejoins` and `report_no_staleness_while_the_primary_reaches_only_the_leader` in `crates/simulation`.

**Cost.** A heartbeat's round trip counts as lag ([N920](N920-round-trip-of-the-primary-counts-as-lag.md)).
