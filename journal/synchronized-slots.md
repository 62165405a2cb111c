# Continuing on a synchronized slot

**Problem.** Since [A12](bugs/A12-failover-slot.md), every new PostgreSQL timeline caused a reload, although the manual said that a surviving slot avoids it (D11).
Results were old for a whole copy, and then every subscription was reset.

**Design.** From PostgreSQL 17 on, the source sets `FAILOVER` on its slot. It continues on a new timeline if all of these hold, and reloads otherwise:

| Condition | Reason |
| --- | --- |
| The slot is `synced` | PostgreSQL has kept the catalog rows that it needs, or has invalidated it |
| The switch point is at or above the log's head | No delivered version is lost. The head includes keepalive positions and markers, which clients have as versions |
| It is at or above `Snapshot::catalog_position` | The catalog and the table states are read ahead of the stream, so the checkpoint can reflect lost DDL |
| The slot replays the anchor | The proof of every session |

A12 does not return: `/v1/status` confirms mutation ids, and no version is computed from an LSN.

`catalog_position` is a new optional field, which `0a24ba4` ignores. A checkpoint without it reloads. It has a timeline, because a session on the new server can end
before its first commit. With an LSN alone, the next session took that read of the new catalog for a lost one.

**Rejected.** Rewinding to the switch point and continuing from an older anchor would avoid the copy after a lossy failover too. But the source's rows, revisions and
table states would all need an undo to that point. `synchronized_standby_slots` makes such a loss impossible instead.

**What failed.** A test that called `pg_sync_replication_slots()` never got a persistent slot. Each call reserves the standby's newest `catalog_xmin` and drops the
temporary slot again, and the source's slot always trails by its anchor. The worker of `sync_replication_slots` keeps its reservation, so the slot passes it.

**Tests.** `synchronized_slots.rs` on PostgreSQL 15 and 18, and `continue_on_a_new_timeline_only_if_it_has_all_observed_wal`. The simulation's slot counts as synchronized.
