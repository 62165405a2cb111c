# Leases on what a source holds in PostgreSQL

**Problem.** A source released its locks only by its own action, so a paused or lost one blocked the application ([PG1](bugs/PG1-locks-of-a-paused-source.md)), and so did
one that waited for a full log ([PG2](bugs/PG2-full-log-blocks-postgres.md)).

**Decision.** Every connection sets `idle_in_transaction_session_timeout`, `tcp_user_timeout` and `wal_sender_timeout` to 10 s, which leaves 5 s of the promised 15 s
for a shutdown's checkpoint. A wait inside a transaction sends a `Sync` message once per second.

| Option | Outcome |
| --- | --- |
| Set the idle timeout only where locks are taken | Rejected: a forgotten case blocks the application. With the timeout everywhere, a forgotten renewal only repeats a session |
| Renew from a background task | Rejected: it proves that the process runs, and would keep the locks of one whose state machine hangs |
| Renew with a statement | Impossible while the rows of a `FETCH` arrive. On a slow network the backend is idle long before the last one does. `Sync` can be pipelined |
| Receive a whole `FETCH` before waiting | Rejected: after short rows it can have gigabytes. `tcp_user_timeout` ends a backend whose client's window stays closed, also behind a proxy, which closes its window too |
| Keep `tcp_user_timeout` for the stream | Rejected: the source stops reading while the log is slow, and its status messages already prove that it runs |
| Find predecessors by an `application_name` with the epoch | Rejected: the previous release compares the name of the slot's holder for equality. A shared advisory lock marks the backends instead, and also serves `remove-slot` |

A successor ends only the backends that are older than its control connection, which it opened before the log confirmed its epoch. So a source that is paused
between the confirmation and the statement cannot end the backends of a later one.

**What remains.** A Unix socket has no `tcp_user_timeout`, so a backend that is blocked on one waits for its source or a successor. And if a `FETCH` exceeds the sockets'
buffers while the log accepts nothing for 10 s, the copy starts again ([T3102](bugs/T3102-large-fetch-outlasts-its-lease.md)).
