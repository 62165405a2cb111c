# Journal

One entry per key decision, with what was tried and what failed. Start with [progress tracking](progress-tracking.md).

## Progress, queries and rows

- [Progress tracking](progress-tracking.md)
- [The planner](planner.md)
- [Operators and arrangements](operators.md)
- [Row encoding](row-encoding.md)
- [Isolation from large results and transactions](isolation.md)

## The log and its writer

- [The Raft library](raft-library.md)
- [Restarting a log server whose disk may be old](log-restart-rule.md)
- [The log's storage layout](log-storage.md)
- [Group commit and the writer's pipeline](group-commit.md)
- [The writer's row store](row-store.md)
- [Backup and restore](backup.md)

## PostgreSQL

- [Proving that PostgreSQL's stream continues the log](postgres-continuity.md)
- [Snapshots, schema changes and large transactions](postgres-reloads.md)

## Gateways and clients

- [Fan-out in the gateway](gateway-fan-out.md)
- [One recovery path in the gateway](gateway-recovery.md)
- [The bytes of a rewind's resets](reset-pacing.md)
- [Result rows in the gateway](gateway-result-cache.md)
- [The TypeScript client](typescript-client.md)
- [The demo's web page](demo-page.md)

## The cluster

- [Links between nodes](transport.md)
- [Membership and placement](membership.md)
- [Recovery under load](recovery-under-load.md)
- [The operator's view](operator-view.md)

## Speed

- [The load generator and its checker](benchmark.md)
- [The baseline](baseline.md)
- [The write path at peak](write-path.md)
- [Failovers in quick succession](failover.md)
- [Tail latency and CPU time of the read path](read-path.md)
- [The runs at peak](peak-load.md)

## Correctness

- [The whole-cluster simulation](simulation.md)
- [Differential testing against PostgreSQL](differential-testing.md)
- [Fuzzing the decoders](fuzzing.md)
- [Checking the guarantees from outside](promise-check.md)
- [Reviewing the code](code-review.md)
