# A commit is confirmed by its identity

**Problem.** A backend named its commit by an LSN, and a server that has lost WAL writes other commits at the same LSNs. So lost commits were confirmed
([A10](bugs/A10-lsn-of-another-server.md), [N414](bugs/N414-second-restore.md)). Where the source could prove nothing it answered `rewound`, so a caller repeated a write
that had survived ([N400](bugs/N400-surviving-commit-is-rewound.md)). About twenty fixes had narrowed both errors, and several caused the next one.

**Rule.** Only a decoded [mutation id](../docs/reference/postgres.md#reading-your-own-writes) is confirmed. A version survives a reload if the server has not restarted, or if its
WAL has a commit record of the log, with the same LSNs, transaction id and time, that includes the version's commits. It is `rewound` if the WAL provably left the log's
history below it. Everything else is `outcome_unknown`.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| `?lsn=` | Status 400 | Requiring `server_start`: the crash of a backend keeps the start time, and a lost insert LSN then equals a later commit's. Ignoring the parameter: an old caller would get status 200 |
| Where ids are | One row of the system table each, as a change of their commit. The row store bounds the memory, the log replicates and rewinds them, and a reader finds them in the commit's record. They expire by the code for idempotency keys | A hash table in memory: 330 s at 60,000 commits/s are 20M ids of 28 bytes, or 550 MB before overhead, on both sources. It was not built |
| An id that the log lacks | `outcome_unknown` after 5 s | `rewound` for the id of a discarded commit: a retry may have used the id again |
| Which commit records prove a version | Past anchors, thinned by powers of two: at most 128 rows | Every anchor, which is 100,000 rows in 5 minutes. Only the newest, which proves nothing after any failover to a lagging standby |
| When gateways learn the proof | From a deploy before the fork | From the snapshot's deploy, as before: during the reload every discarded version would be unknown |
| A client that lacks `outcome_unknown` | It keeps getting `rewound`; `hello` declares the new type | Sending the new type to all: a client ignores it, and takes the next update for a confirmation |

## Deleted

The runs of the server with their surviving LSNs, the list of losses and its 10 minutes of ambiguity, the probe of the primary for each request, the attribution of samples
to runs, the scan of up to 1 GiB of WAL to the end of a run, the check above the anchor after each restart, and the probe of physical replication. They existed
to prove WAL that the source had never decoded. A commit with an id is decoded and becomes the anchor, even if it changes no published table.
The entries N93, N152, N410, N506, N663 to N665, N702, N705, N821, N824, N846, N847, N951, N952 and N1014 describe that code, and some of their tests went with it.

## Cost

Up to four more checkpoint rows for each batch. With one, `confirm_a_streamed_commit_that_is_the_last_of_a_promoted_standby_after_a_checkpoint` failed.
After a failover to a lagging standby, the surviving commits above the last past anchor that it has are unknown, where the
scan had proven them. That is at most part of one batch if the standby lacks up to 16 anchors, and otherwise up to an eighth of its lag. The anchors reach back 262,144 records, or 200 s at the highest rate. Only the newest loss is remembered as proven.
A commit that reaches the log through a reload's snapshot is never decoded, so its id is unknown.

## Independent test

A model that had not written the code tested it on running clusters, each case with PostgreSQL 15 or 18.

**Held.** Aborted and prepared transactions; non-transactional messages; empty, repeated, binary and 30 MB ids; a takeover, a restart, a reload and a table copy; a backend crash with
`synchronous_commit = off`; four failovers among three diverged servers; a restored disk and a new server; the TypeScript client's waits; concurrent retries of a failover while both primaries were killed.

**Broke.** The id of a rolled-back savepoint was confirmed if PostgreSQL had streamed it, since `pgoutput` gives a message the id of the top-level transaction. A Stream Abort now discards the
transaction's earlier ids, and an [unreported rollback](bugs/N170-unreported-rollback.md) all of them (`confirm_no_id_of_a_rolled_back_savepoint_that_was_streamed` and `..._spilled`).
An id from before the savepoint is then unknown too. Also, `mutation_id=%FF` was confirmed by a commit with the id U+FFFD, and now gets status 400.
A savepoint without published rows needs [a further proof](bugs/N170-unreported-rollback.md).
