# A10: an LSN is mapped onto another server's history

**Found** by independent models that tested the PostgreSQL source and suspected bugs. Around a failover, `/v1/status?lsn=` confirmed a lost
commit, or gave a version without a write that was made on the new primary.

**Cause.** The source added its timeline to any LSN, although the new primary uses the lost LSNs again.

**Fix.** The request takes `server_start`, which names the server's run, and the checkpoint remembers how much of each earlier run survives
(`source/history.rs`). Without it, a new connection must show that the source follows the primary, and an LSN that either server may have
returned gets a discarded version. The answer waits until the log has the LSN, which also covers a commit that `synchronous_commit = off` and a
crash lose after the request.

A bare LSN cannot be exact: one that the log never had from the former primary, and that the new one has passed, is the same request for a lost
and for a durable commit. PostgreSQL's timeline was rejected as the identifier, since a restored disk keeps it.

**Tests.** `confirm_neither_a_lost_commit_nor_one_of_a_server_that_is_not_followed`. The test of a restore beyond the retention sent an ambiguous
LSN, and now sends `server_start`.

**Cost.** Requests without `server_start` share up to 20 new connections per second, and can get `rewound` for a durable commit after a failover.

**The crash of a backend** keeps the server's start time, and loses the WAL that `synchronous_commit = off` has left in shared memory. The request
for such an insert LSN equals that for a later, durable commit at the same LSN, so no answer is right for both. Refusing the next `wal_buffers` of
LSNs was rejected: it reports durable commits as lost, also for applications that flush every commit. `SET LOCAL synchronous_commit = local` is exact.

**Expected failures** for what remains: `report_the_lsn_of_a_lost_and_undelivered_commit_as_rewound` and
`report_an_unflushed_lsn_from_before_the_crash_of_a_backend_as_rewound`.
