# Journal

One entry per key decision, with what was tried and what failed. Start with [progress tracking](progress-tracking.md).

## Progress, queries and rows

- [Progress tracking](progress-tracking.md)
- [The planner](planner.md)
- [Routings derived from the queries](routing.md)
- [The far side of a many-to-many join](fan-out.md)
- [Operators and arrangements](operators.md)
- [Ordered indexes and pages](ordered-reads.md)
- [Limits and aggregates beyond the first table](limit-pushdown.md)
- [Window functions and recursive queries](windows-and-recursion.md)
- [Partial state that is exact at a version](partial-state.md)
- [The engine's store](engine-store.md)
- [What the disk costs an engine](disk-cost.md)
- [Bulk writes beyond an engine's memory](bulk-writes.md)
- [Time zones, settings and inherited order](time-zones.md)
- [Windows that move with `now()`](now.md)
- [Row encoding](row-encoding.md)
- [Collations](collations.md)
- [Isolation from large results and transactions](isolation.md)

## The log and its writer

- [The Raft library](raft-library.md)
- [Restarting a log server whose disk may be old](log-restart-rule.md)
- [The log's storage layout](log-storage.md)
- [A log server that is slow or half reachable, and corrupt blocks](slow-log-servers.md)
- [Streams larger than a log server's memory](large-streams.md)
- [Group commit and the writer's pipeline](group-commit.md)
- [The writer's row store](row-store.md)
- [The PostgreSQL source's rows on disk](source-store.md)
- [Backup and restore](backup.md)

## PostgreSQL

- [Proving that PostgreSQL's stream continues the log](postgres-continuity.md)
- [Snapshots, schema changes and large transactions](postgres-reloads.md)
- [Changing one table at a time](postgres-migrations.md)

## Gateways and clients

- [Fan-out in the gateway](gateway-fan-out.md)
- [What a gateway's CPU time and tail consist of](gateway-cpu.md)
- [Large results and floods in the gateway](gateway-isolation.md)
- [One recovery path in the gateway](gateway-recovery.md)
- [The bytes of a rewind's resets](reset-pacing.md)
- [Result rows in the gateway](gateway-result-cache.md)
- [Staleness, suspension and leaving a gateway](freshness.md)
- [The TypeScript client](typescript-client.md)
- [The demo's web page](demo-page.md)

## The cluster

- [Links between nodes](transport.md)
- [Membership and placement](membership.md)
- [Restarting an engine from its disk](engine-restart.md)
- [Recovery under load](recovery-under-load.md)
- [The operator's view](operator-view.md)

## Speed

- [The load generator and its checker](benchmark.md)
- [The baseline](baseline.md)
- [The benchmark's variants, and the released build under them](skew-baseline.md)
- [The released build without a tenant column](routing-baseline.md)
- [A busy table that all partitions join](reference-tables.md)
- [The write path at peak](write-path.md)
- [One round per commit, and feeds that do not delay it](commit-rounds.md)
- [A transaction of a million rows](large-transactions.md)
- [Failovers in quick succession](failover.md)
- [Tail latency and CPU time of the read path](read-path.md)
- [The runs at peak](peak-load.md)

## Correctness

- [Following a database without harming it](upstream-safety.md)
- [Paging, and what a tab recovers from by itself](paging-and-recovery.md)
- [The whole-cluster simulation](simulation.md)
- [One writer state machine, and the PostgreSQL source in the simulation](source-simulation.md)
- [Differential testing against PostgreSQL](differential-testing.md)
- [Fair shares and memory budgets](fair-shares.md)
- [Skipping records, and suspending first results](skipping.md)
- [Searches and hot partitions](searches.md)
- [Fuzzing the decoders](fuzzing.md)
- [Checking the guarantees from outside](promise-check.md)
- [Reviewing the code](code-review.md)
