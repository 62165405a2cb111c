# Windows that move with `now()`

## Problem

`due_at < now()` changes a result without a write. Every replica must agree on it at a version, a page must still cost what it shows, and
a tick among 1M views must cost almost nothing unless a row enters or expires.

## The time is a row

The time is the only row of a hidden table, which the writer updates in the same commit as the data. So the log, compaction, rewinds,
backups, frontiers and engine restarts needed no new case, and the stored row is the next writer's lower bound.

On PostgreSQL the time is the commit timestamp, and a tick is a logical message. Positions are LSNs, so a source cannot invent one, and
its own clock could put a row with `DEFAULT now()` in the future. A clock that runs a second ahead would have hidden that, and would
expire rows early.

## The operators do not join it

| Design | Why not |
| --- | --- |
| Join the row like any reference table | Every tick changes the key that all views watch. Measured below |
| Keep the interval in which a view cannot change, and evaluate it again after that | Each expiry costs the whole view: a count over a busy week is read again at every tick |
| Compute the time at which each row flips | It needs the inverse of the bound. `now() - interval '1 month'` and days across a DST change are not even monotonic |

Instead the planner treats a bound as a parameter, so pages and ranges work unchanged. A view reads the rows that pass for any value of
the bound within a horizon, and keeps the compared values as thresholds. Thresholds are values of the bound, not times, so a bound that
moves backwards is no special case. An index over all views holds the next threshold in each direction, per bound and parameter value.

The horizon bounds the memory of rows that are not shown yet. Leaving it evaluates the view again, so it grows fourfold each time,
and shrinks fourfold once more than 256 rows and a quarter of the view have crossed.

## Measurements

`cargo bench -p livejoin-dataflow --bench time`: thread CPU time, one run on a 32-core machine that was overloaded with other work.
*Joined* is the first design, as a scalar subquery over a one-row table.

| View | Rows of its key | First result | A tick that passes one row |
| --- | ---: | ---: | ---: |
| Page of the next due rows | 1,000 | 165 µs | 24 µs |
| | 1M | 130 µs | 15 µs |
| Page of overdue rows | 1,000 | 92 µs | 22 µs |
| | 1M | 120 µs | 8 µs |
| Count of the next 7 days | 1,000 | 58 µs | 10 µs |
| | 1M | 4.8 ms | 11 µs |
| The same, joined | 1M | 634 ms | 1.1 s |
| `count(*)` with the comparison in `FILTER` | 1,000 | 239 µs | 79 µs |
| | 1M | 388 ms | 241 µs |
| The same, joined | 1M | 739 ms | 629 ms |

The ticks include the evaluations at the end of a horizon. An earlier run differed by up to a factor of 5 on the pages. A joined page
is not much worse by itself, at 31 to 39 µs per tick, but every view pays that at every tick:

| Views | Idle tick | Joined |
| --- | ---: | ---: |
| 1,000 | 0.65 µs | 3.7 ms |
| 1M in 10,000 partitions | 0.53 µs | 3.2 s |

Among the 1M views, a tick that changes one costs 5 µs. A first result costs 15.5 µs against the joined design's 9.4 µs, and the end of
a horizon 7 µs per view. These are the operators alone, without the log and the network.

## Wrong guesses

- The horizon first followed an estimate of what an evaluation costs. A page's reads depend on the horizon, so the estimate fed back on
  itself. Counting crossings does not.
- A page held the rows that had expired until the end of its horizon. The benchmark's count of held rows showed it.
- The row's key was first an arbitrary byte string. The engine's store decodes keys, and panicked; only the cluster test found that.

## Checks

The comparison with PostgreSQL substitutes each version's time, and moves it between transactions; 12,000 generated queries with the
time agreed in one run. The simulation deploys a query of overdue issues, under both writers and all faults; 1,200 further seeds with
the simulated primary and 1,000 with PostgreSQL passed.
