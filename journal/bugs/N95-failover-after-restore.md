# N95: a failover after a disk restore confirms a lost commit

**Found** by an independent model that injected random faults into the PostgreSQL source. A restored disk lost a commit, and wrote past
the log's head on the same timeline. Its standby was promoted before the source had forked. `minimum_version` then got 200 without the
commit, also with `server_start`.

**Cause**, from reading the code. `session/continuity.rs` takes the switch point as proof that all earlier commits survive, although the
history that it left is not the one that the log followed. The fixes of A10 and A11 do not cover this.

**Fix.** After a failover the source reads the old timeline's physical WAL from the new primary (`session/wal_proof.rs`). It starts at a
commit that the log has seen, compares its id and time, and continues up to the switch point or the first restart. Only that much counts as
surviving. The checkpoint keeps one commit per 16 MiB of WAL, since a lagging standby lacks the anchor. The log still forks at the switch point.

Commit times alone were rejected: a restored copy can run beside the original.

The first fix trusted the switch point if the server refused physical replication or had no second WAL sender free. By reading, any failed
connection counted as such a refusal too. Now nothing unproven is trusted, since `rewound` only states that a commit may be lost. The session closes its own
replication connection during the proof, so one sender is enough. Reusing that connection was not tried.

**Tests.** Those of `restores.rs` among the PostgreSQL tests.

**Cost.** One further connection per failover. If the new primary has removed the WAL before the switch point, never had it, or refuses
physical replication as some managed services do, every earlier commit is `rewound`.
