# Routings derived from the queries

## The problem

Only a table with the one configured column was partitioned, and only a reference that equated it with a parameter read one
stream. With `comments.issue_id` and no tenant column, every engine held every comment: from 2 to 4 engines, each went from
1,125 to 985 MiB. A query by any other key had one partition, that of its name, so 10,000 views ran on one of 8 engines.

## What was built

Views of a query without a route key spread by a hash of their parameters. That divides CPU time only. It is capped at 256
partitions, because views share intermediate results only within one.

For the rest, a scan gets a *route*: a path of links to parents' primary keys, and a last column. The writer copies the table
into the partition of that column's value. To engines, gateways and the log, the copy is one more table id.

## A routing per key, or a lookup that routes the view

The alternative keeps one copy per table, partitioned by its top-level owner. A view of `:issue_id` first looks up the issue's
project, and then runs in that partition.

`experiments/view-lookup.patch` runs it on the normalized workload. The guard of `issue_detail` is the live lookup, on a routing of
`issues (id, project_id)`. The view runs in the project's partition, and `comments` loses its routing by issue. When an issue moves, the guard ends
the view and the tab subscribes again. That favors the lookup in two ways: the tab knows the project without a first round trip, and a move
is not seamless.

```sh
livejoin bench --schema normalized --engines 4 --gateways 2 --scale 0.04 --history-scale 0 --warmup 10 --duration 20
```

Three alternating runs on an 8-core virtual machine, with no wrong result. Its speed varied twofold between runs, for all roles alike.

| | A routing per key | A lookup that routes the view |
| --- | --- | --- |
| Log on disk, three replicas | 2,032 to 2,065 MiB | 1,856 to 1,862 MiB |
| Engines on disk | 732 to 740 MiB | 656 to 668 MiB |
| Engines' memory | 3,566 to 3,631 MiB | 3,488 to 3,516 MiB |
| Service cores | 1.83, 1.21, 2.22 | 1.90, 2.21, 2.62 |
| Engine cores per core of the gateways | 2.25, 2.16, 2.30 | 2.08, 2.18, 2.08 |
| Delivery p99 | 7.8, 6.2, 10.8 ms | 8.3, 8.8, 11.8 ms |
| Keys without one owner, such as an assignee's issues in many projects | Routed | Need a routing anyway |
| A view's partition | A function of its parameters | A function of the data. Gateways, frontier exceptions and resumes would have to follow it |

The guess from the writer's benchmark was a third of the log's bytes. It is a tenth: the routing by project had only the keys of comments, and now needs
their text, and the lookup needs a routing itself. That does not pay for a second round trip and a partition that changes, so routings stay.

## A tab on several engines

A normalized tab has views in the partitions of a project, an issue and a user, and advances with the slowest of those engines. A tab of the
default schema has one. With one engine, neither waits for another, so the cost is the change from 1 to 8 engines, beyond that of the default schema.
Delivery p50 / p99 in ms, of three runs with `--gateways 1 --scale 0.01 --history-scale 0 --duration 10` on the same machine:

| Schema | 1 engine | 8 engines |
| --- | --- | --- |
| boards | 0.33 / 2.7, 0.38 / 2.5, 0.35 / 2.9 | 0.32 / 2.7, 0.33 / 2.7, 0.37 / 2.9 |
| normalized | 0.62 / 3.4, 0.56 / 3.1, 0.59 / 3.4 | 0.41 / 3.0, 0.36 / 4.2, 0.50 / 3.8 |

The median gains more from the divided work than it loses by waiting. The p99 rises by 0.4 ms in the median run, and by 1.1 ms in the worst. These engines
were lightly loaded and on one machine. A slow engine delays the tabs of three times as many views, which this does not show.

## Decisions in the writer

**No routed row is stored.** The first design kept each routing as a table of the row store, with a hidden route column. That
would have multiplied the writer's memory, the standby's feed and the undo log by the number of copies. Instead, the router
keeps the before-images of one commit, and walks up the parents in the old and in the new state. Descendants inherit both
partitions, so a move needs no memory per row. With 9 routings, the store grew from 478 to 548 MiB.

**The child index is part of the row store.** As a structure of the router, it would have had to be rebuilt at each failover
and after each undo. Inside the store, every write maintains it, including loads and restores. It is a linked list through
row slots, keyed by a 32-bit hash: no key is stored, and unlinking a row needs no decompression.

**A backfill is not a `TableStage`.** A stage is not durable, and needs a new id after each interruption. The first deploy of a
routing makes every writer maintain it, so a backfill only repeats rows that are right anyway. It can restart under the same
id, add a column in place, and delete a retired routing.

**Safety is in the planner.** A scan uses a routing only if the stored application lists its columns as complete, and reads the
table otherwise. The route key does not depend on which routings exist. Otherwise a switch would change the partition of
views whose fingerprint stays, and a gateway would match them with the wrong frontier exceptions. That ruled out a tie-break
in favor of routings that other queries already have.

## Prefetching the router's lookups

On an 8-core virtual machine that also ran the log, two engines and the generator, the primary reached 45,000 of 60,000 commits/s of the normalized workload, with its
serial thread saturated. Over a third of that thread's samples were in index, row and child-list accesses. The primary now prefetches, for a batch of
transactions, the parent of each changed row and the first two entries of each child list that it will read or write.

At 30,000 commits/s, the thread took 100, 61 and 75% of a core before, and 94, 65 and 73% after, in alternating runs. The machine's speed varied more than
that. Per core of the standby, which does not route, it took 3.2, 3.1 and 3.1 before, and 2.8, 2.8 and 3.2 after.

With one log server and one engine, the thread had a core to itself. Of 108,000 offered commits/s (`--log-servers 1 --engines 1 --gateways 1 --scale 0.05
--history-scale 0 --tab-share 0.002 --commit-rate-factor 36 --duration 8 --drain-timeout 5`), it committed 83,000, 94,000 and 98,000 before, and 93,000, 100,000 and
94,000 after. So the serial thread exceeds 60,000 commits/s on 3M rows, and prefetching has no established gain there. It was not measured on a larger store, where
more lookups miss the cache. In four of those six overloaded runs, some deliveries of the one engine were still missing 5 s after the end.

## Wrong guesses

- A fork keeps the application, so a rewind to before a backfill would leave a "complete" routing empty. The primary now deploys
  the routing as incomplete first.
- A routing of an empty table seemed complete at once. It is not if the index of a parent table is still being built.
- Dropping the routings of a table whenever PostgreSQL's source stages a transaction seemed rare enough. The threshold is 50,000
  rows, so one batch update would have rebuilt a table of any size and loaded it into every engine. Such routings are now
  deferred with their table. The price is that its queries wait from the start of staging, since routes would otherwise be
  resolved through uncommitted rows.
- Claims were preferred among equal candidates. A guard that looks up an issue and then a membership was routed by the user, and
  left `issues` replicated. The plan's first scan now decides first.
- The general query generator reached a routing through a parent in only 1% of its queries. A generator of hierarchies reaches
  it in over half.

## Open

- A PostgreSQL deploy waits for the routings that can be built from the stored columns. One that needs a new column is built only after the switch to the
  new copy of its table, which engines load whole for that time. So does a fan-out after the first snapshot.
- A large move is not staged. Commits are ordered, and PostgreSQL has fixed that order, so none can overtake the move while its rows are written ahead. Only the
  deletes from the old partition could follow later, which is under half of the work and needs durable state to survive a failover.
- The simulated primary leaves the rows of a routing in the log if it is rejected, if a deploy drops one of its tables, or if `count` changes.
- 4 of 15,000 seeds give a routed view a `query_changed` reset that the model forbids. In the one that was read, 1905, a rewind ended two
  positions before a routing's completion, and the reset followed a resume from there. The model was not widened for it.
- The model takes the newest completion of all routings, so it would not notice a needless reset of another routed query.
