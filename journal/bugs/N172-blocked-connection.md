# N172: a proxy that blocks one connection stops the source

**Found** by an independent model that checked recorded results against PostgreSQL.
With the control, copy or barrier connection blocked, the source stayed `streaming` and waited for good.

**Cause.** Statements had no deadline, and heartbeats kept the replication connection alive.

**Fix.** After 5 s without a byte, any connection asks on a new one whether its backend is gone or waits for the client. If so, and 5 s more pass in
silence, it fails. A plain timeout would also end statements that rightly wait.

**Test.** `reconnect_after_a_proxy_blocks_the_control_connection_and_that_of_a_copy`.

**Cost and limits.** One short connection per 5 s of a waiting statement.
