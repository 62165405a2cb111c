# Journal

One entry per key decision, with what was tried and what failed.

- [Backup and restore](backup.md)
- [The baseline](baseline.md)
- [The load generator and its checker](benchmark.md)
- [Reviewing the code](code-review.md)
- [The demo's web page](demo-page.md)
- [Differential testing against PostgreSQL](differential-testing.md)
- [Fuzzing the decoders](fuzzing.md)
- [Fan-out in the gateway](gateway-fan-out.md)
- [One recovery path in the gateway](gateway-recovery.md)
- [Result rows in the gateway](gateway-result-cache.md)
- [Group commit and the writer's pipeline](group-commit.md)
- [Isolation from large results and transactions](isolation.md)
- [Restarting a log server whose disk may be old](log-restart-rule.md)
- [The log's storage layout](log-storage.md)
- [Membership and placement](membership.md)
- [The operator's view](operator-view.md)
- [Operators and arrangements](operators.md)
- [The first runs at peak](peak-load.md)
- [The planner](planner.md)
- [Proving that PostgreSQL's stream continues the log](postgres-continuity.md)
- [Snapshots, schema changes and large transactions](postgres-reloads.md)
- [Progress tracking](progress-tracking.md)
- [Checking the guarantees from outside](promise-check.md)
- [The Raft library](raft-library.md)
- [Tail latency and CPU time of the read path](read-path.md)
- [Recovery under load](recovery-under-load.md)
- [Row encoding](row-encoding.md)
- [The writer's row store](row-store.md)
- [The whole-cluster simulation](simulation.md)
- [Links between nodes](transport.md)
- [The TypeScript client](typescript-client.md)
- [The write path at peak](write-path.md)
