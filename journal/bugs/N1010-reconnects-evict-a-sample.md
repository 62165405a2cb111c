# N1010: reconnects evict the first sample of a run

**Found by** an independent model that tested the fix of [N951](N951-no-sample-after-a-backend-crash.md), which caused it.

**Symptom.** PostgreSQL restarted, a backup was taken, and the source reconnected 85 times. After a restore or a failover to that backup, the surviving commits since the restart got
`rewound`. With 70 reconnects they did not. By the code, 17 suffice once the log has followed 1 GiB of WAL. No lost commit was confirmed.

**Cause.** Each session adds a sample, and `History::insert_sample` evicts the oldest further one of an interval. Without a run's first sample, the scan of the WAL ends at the restart.

**Fix.** Past anchors are [thinned by age alone](../commit-identity.md), and a version that none of them proves is `outcome_unknown`.

**Tests.** `keep_an_anchor_close_below_every_recent_position` in `crates/postgres`, and those of [N400](N400-surviving-commit-is-rewound.md).
