# N702: a restore loses a commit above the anchor, and it is confirmed

**Found** by an independent model that tested the PostgreSQL source.
A disk copy had the anchor, and lacked a later commit of an unpublished table. After its restore, a deploy read that table, and the lost
commit was confirmed.

**Cause.** Keepalives had advanced the log past that commit. The replay of the anchor was taken for a proof up to the log's head.

**Fix.** Before it resumes on another run, the source reads the physical WAL from the anchor to the log's head. It reloads if the
anchor's run ends there.

**Rejected.** Crediting the former run only up to the anchor leaves the earlier `sync_version` confirmed, and reports surviving commits
as `rewound` after a plain restart. A marker before each `sync_version` would add a write and its delay to such requests.

**Tests.** `report_a_lost_commit_above_the_anchor_as_rewound`, `confirm_a_commit_above_the_anchor_after_a_restart_without_a_reload`.

**Cost.** After a restart of PostgreSQL, two further connections and usually under 256 KiB of WAL; 10 s if the server does not respond
to physical replication, and then [a reload](N821-closed-connection-skips-the-wal-check.md).

**Open.** If the server refuses physical replication, the source resumes as before, since it would otherwise reload after most restarts:
`report_a_lost_commit_above_the_anchor_as_rewound_without_physical_replication` is expected to fail. The WAL is also not read beyond 1 GiB
above the anchor, or if the anchor's time precedes the run that the log has followed.
