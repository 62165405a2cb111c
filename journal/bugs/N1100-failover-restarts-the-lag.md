# N1100: a failover restarted a connection's 2 s

**Found by** an independent model that tested [round trips](../round-trip-age.md).

**Symptom.** Engines paused 1 s apart. Rows that were over 2.5 s old were not `stale`.

**Cause.** Each check raised a watched connection's frontier to that of the links with views. A detached cursor has no link, so only the time since it was detached counted.

**Fix.** A detached connection keeps its last frontier. It is watched before a check can omit its former link.

**Test.** `count_the_lag_from_before_a_failover` in `crates/gateway`.

**Cost.** A slow failover is reported, or suspended, earlier by the lag that preceded it, as a stalled input is.
