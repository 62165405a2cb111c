# N702: a restore loses a commit above the anchor, and it is confirmed

**Found** by an independent model that tested the PostgreSQL source.
A disk copy had the anchor, and lacked a later commit of an unpublished table. After its restore, a deploy read that table, and the lost
commit was confirmed.

**Cause.** Keepalives had advanced the log past that commit. The replay of the anchor was taken for a proof up to the log's head.

**Fix.** Before it resumes on another run, the source reads the physical WAL from the anchor to the log's head. It reloads if the
anchor's run ends there.

**Rejected.** Crediting the former run only up to the anchor leaves the earlier `sync_version` confirmed, and reports surviving commits
as `rewound` after a plain restart. A marker before each `sync_version` would add a write and its delay to such requests.

**Without physical replication** the first fix resumed unchecked, since it would otherwise have reloaded after most restarts. Now any WAL above the
anchor that cannot be read causes a reload. To avoid that reload, a session first probes physical replication. If the probe fails, a
keepalive requests a marker instead of advancing the log, so the log's head is the anchor, and its replay proves everything. The probe only selects the mode, and no
answer depends on its result. The limit of 1 GiB on this read is gone too, since the slot has to decode the same WAL.

`pg_control_checkpoint()` and `pg_last_wal_replay_lsn()` were rejected as proofs: they show only the last restart.

**Tests.** `report_a_lost_commit_above_the_anchor_as_rewound`, its variant `_without_physical_replication`,
`confirm_a_commit_above_the_anchor_after_a_restart_without_a_reload` and `continue_after_a_restart_without_physical_replication`.

**Cost.** One further connection per takeover or run of PostgreSQL. After a restart, two more and usually under 256 KiB of WAL; 10 s if the server stops
responding to physical replication, and then [a reload](N821-closed-connection-skips-the-wal-check.md). A server that refuses it gets up to 10 markers
per second while only unpublished tables change, and a wait for an LSN above the last published commit takes up to about 0.1 s more.
