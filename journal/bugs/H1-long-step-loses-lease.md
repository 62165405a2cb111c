# H1: a large transaction makes the sources depose each other

**Found** by an independent model that tested the PostgreSQL source.
After a `TRUNCATE` of 800,000 rows, no commit was delivered again.

**Cause.** The thread that applies a transaction also sends the heartbeats. The standby took over, replayed the transaction and lost the lease too.
`953ba5e` had divided transactions into steps, which fixed these inputs, but any other long step had the same effect.

**Fix.** While one call occupies a writer's thread and the process uses CPU time, another thread sends `RenewLease` on links of its own
(`runtime/src/process/keepalive.rs`). A pause or a partition stops that thread too, and a writer that waits for a hung disk uses no CPU, so
those still lose the lease after a second. The lease affects only liveness: epochs fence the log.

**A mistake.** The first version kept renewing for a restore that had finished, whose node is no longer polled. `run_client` now ends the keepalive.

**Tests.** `send_the_keepalive_while_a_call_occupies_the_node`, `send_only_during_a_finite_call_that_uses_cpu_time` and
`apply_large_transactions_and_truncations_whole_without_a_copy`.

**Cost.** Two idle threads per active writer, and one new request. A writer in an infinite loop keeps the lease for 2 minutes.
