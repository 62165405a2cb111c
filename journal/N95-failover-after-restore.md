# N95: a failover after a disk restore confirms a lost commit

**Found** by an independent model that injected random faults into the PostgreSQL source. A restored disk lost a commit, and wrote past
the log's head on the same timeline. Its standby was promoted before the source had forked. `minimum_version` then got 200 without the
commit, also with `server_start`.

**Cause**, from reading the code. `session/continuity.rs` takes the switch point as proof that all earlier commits survive, although the
history that it left is not the one that the log followed. The fixes of A10 and A11 do not cover this.

**Fix.** After a failover the source reads the old timeline's physical WAL from the new primary (`session/wal_proof.rs`). It starts at a
commit that the log has seen, compares its id and time, and continues up to the switch point or the first restart. Only that much counts as
surviving. The checkpoint keeps one commit per 16 MiB of WAL, since a lagging standby lacks the anchor. The log still forks at the switch point.

Commit times alone were rejected: a restored copy can run beside the original. The first version counted every commit as lost if the server
refused physical replication, which would have made each failover of a managed service report surviving commits as `rewound`.

**Tests.** Those of `restores.rs` among the PostgreSQL tests.

**Cost.** One further WAL sender during a failover. If the new primary has removed the WAL before the switch point, or never had it, every
earlier commit is `rewound`.

**Limits.** A server that refuses physical replication, or has no free WAL sender, is trusted as before.

**Expected failure** for what remains: `report_a_lost_commit_as_rewound_if_the_new_primary_has_no_free_wal_sender`.
