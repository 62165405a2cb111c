# Journal

One entry per key decision, with what was tried and what failed. Start with [progress tracking](progress-tracking.md).
[Targets](targets.md) has the state of the bugs, the current figures and the unfinished work; [an earlier page](targets-540a432.md) has those of `540a432`.

## Progress, queries and rows

- [Progress tracking](progress-tracking.md)
- [The planner](planner.md)
- [Routings derived from the queries](routing.md)
- [The far side of a many-to-many join](fan-out.md)
- [Operators and arrangements](operators.md)
- [An engine's memory and time per view](engine-memory.md)
- [Errors as values](errors-as-values.md)
- [Set functions, full joins and regular expressions](ordinary-sql.md)
- [The corpus and generated policies against PostgreSQL](corpus-comparison.md)
- [The cost of a membership policy](policy-cost.md)
- [Policies, views and SQL functions are inlined by the binder](inlined-definitions.md)
- [Resolving names and privileges](name-resolution.md)
- [A plan's identity](plan-identity.md)
- [A shape is a part of the parameter row](declared-filters.md)
- [Ordered indexes and pages](ordered-reads.md)
- [Limits and aggregates beyond the first table](limit-pushdown.md)
- [Window functions and recursive queries](windows-and-recursion.md)
- [Partial state that is exact at a version](partial-state.md)
- [The engine's store](engine-store.md)
- [What the disk costs an engine](disk-cost.md)
- [What a read of stored rows costs](store-reads.md)
- [The dataflow's part of a first result](first-results.md)
- [Bulk writes beyond an engine's memory](bulk-writes.md)
- [Time zones, settings and inherited order](time-zones.md)
- [Windows that move with `now()`](now.md)
- [Row encoding](row-encoding.md)
- [Collations](collations.md)
- [Guards that are safe by construction](guards.md)
- [What a client can change in a guarded query](guard-dependencies.md)
- [Do the generated tests of access find the release's bugs?](access-generators.md)
- [One proof that a guard tests its keys](guard-proofs.md)
- [Deploys that keep open tabs](compatible-deploys.md), with V2, V3 and V6
- [A further column without rebuilding views](further-columns.md)
- [Isolation from large results and transactions](isolation.md)

## The log and its writer

- [The Raft library](raft-library.md)
- [Restarting a log server whose disk may be old](log-restart-rule.md)
- [The log's storage layout](log-storage.md)
- [A log server that is slow or half reachable, and corrupt blocks](slow-log-servers.md)
- [Streams larger than a log server's memory](large-streams.md)
- [Merges that free their input as they proceed](incremental-merges.md)
- [Group commit and the writer's pipeline](group-commit.md)
- [The writer's row store](row-store.md)
- [The PostgreSQL source's rows on disk](source-store.md)
- [The PostgreSQL source as a pipeline](source-pipeline.md)
- [A standing queue behind the walsender](walsender-queue.md)
- [A large transaction delays only the streams that it changes](large-transaction-footprints.md)
- [Backup and restore](backup.md)

## PostgreSQL

- [Proving that PostgreSQL's stream continues the log](postgres-continuity.md)
- [The first copy](parallel-copy.md)
- [A budget for catalog checks](catalog-check-budget.md)
- [Continuing on a synchronized slot](synchronized-slots.md)
- [Snapshots, schema changes and large transactions](postgres-reloads.md)
- [Changing one table at a time](postgres-migrations.md)
- [A query publishes only proven intervals](proven-intervals.md)
- [Leases on what a source holds in PostgreSQL](postgres-leases.md)

## Gateways and clients

- [Routes: one rule for a tab's gateway](tab-routes.md)
- [Fan-out in the gateway](gateway-fan-out.md)
- [What a gateway's CPU time and tail consist of](gateway-cpu.md)
- [A compact client protocol](compact-protocol.md)
- [The tail and the gateways' time after affinity](time-slices.md)
- [The tail at the peak](peak-tail.md)
- [CPU time of the steady state](steady-state.md)
- [Large results and floods in the gateway](gateway-isolation.md)
- [What a client may allocate on a gateway](gateway-memory.md)
- [One recovery path in the gateway](gateway-recovery.md)
- [The bytes of a rewind's resets](reset-pacing.md)
- [Result rows in the gateway](gateway-result-cache.md)
- [Staleness, suspension and leaving a gateway](freshness.md)
- [Measuring age by round trips](round-trip-age.md)
- [A reader compares log servers before it leaves one](comparing-log-servers.md)
- [The TypeScript client](typescript-client.md)
- [A client's rows carry their claims and their version](client-row-validity.md)
- [Optimistic writes](optimistic-writes.md), with V7 and V8
- [Server-sent events](server-sent-events.md)
- [Server rendering, cached results and `livejoin dev`](server-rendering.md)
- [Cost by query and tenant](cost-accounting.md)
- [The demo's web page](demo-page.md)

## The cluster

- [Links between nodes](transport.md)
- [Running two releases together](protocol-versions.md)
- [Membership and placement](membership.md)
- [Restarting an engine from its disk](engine-restart.md)
- [A restart of all engines](restart-of-all-engines.md)
- [A restart is not a removal](rolling-restarts.md)
- [A backlog that did not drain](poll-budgets.md)
- [Explicit states for fetches, views and links](explicit-states.md)
- [Admission and the memory pool](admission.md)
- [Opening tabs: what bounds it, and the order of fetches](opening-tabs.md)
- [Overdue fetches: asking the other replica too](hedged-fetches.md)
- [Admitting work by memory that is known only while it runs](memory-admission.md)
- [One mechanism for resumes](resumes-with-as-of.md)
- [Large bodies beside small deltas](large-bodies.md)
- [Standby views](standby-views.md)
- [Deferred standbys, and paced moves](deferred-standbys.md)
- [Standby partitions, stable routes and one load level](standby-partitions.md)
- [Recovery under load](recovery-under-load.md)
- [The operator's view](operator-view.md)

## Speed

- [Where the time goes at full size](full-size.md)
- [Full size, after the work on reads, restarts and standbys](full-size-after-speed.md)
- [Full size, after the round's fixes](full-size-verification.md)
- [Does use level off under a steady load?](growth.md)
- [Where the documents contradicted each other](contradictions.md)
- [The load generator and its checker](benchmark.md)
- [The baseline](baseline.md)
- [The benchmark's variants, and the released build under them](skew-baseline.md)
- [The released build without a tenant column](routing-baseline.md)
- [A busy table that all partitions join](reference-tables.md)
- [The write path at peak](write-path.md)
- [One lookup per changed key](one-lookup-per-key.md)
- [One round per commit, and feeds that do not delay it](commit-rounds.md)
- [A transaction of a million rows](large-transactions.md)
- [Failovers in quick succession](failover.md)
- [Tail latency and CPU time of the read path](read-path.md)
- [The runs at peak](peak-load.md)
- [The harder target on separate machines](separate-machines.md)
- [Superseded figures](superseded-figures.md)
- [What the bug fixes cost](cost-of-fixes.md)
- [What exactness costs at peak](cost-of-exactness.md)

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
- [The fault schedules on one machine](fault-schedules-on-one-machine.md)
- [A commit is confirmed by its identity](commit-identity.md)
- [Reviewing the code](code-review.md)
- [Test tiers and the duration of CI](test-tiers.md)

## Bugs

[bugs/](bugs/README.md) has one file for each bug, fixed or open.
