# A further column without rebuilding views

## Problem

Showing one more column is the most common release. An engine stores only the columns that queries read, so such a deploy reloads the table's inputs. Their views ended at that
point, on both replicas, and were computed again: unchanged queries waited up to 25 s at the benchmark's peak ([O1](bugs/O1-reload-after-a-deploy.md)). With PostgreSQL the table also
gets a new id, so its views ended before the load had even started ([N522](bugs/N522-copy-resets-connected-tabs.md)).

**Roofline.** The rows have to cross the network and be sorted once, which is background work. No result of an unchanged query changes, so its views need no work at all. A rebuild costs
about 250 µs per view: 30 s for the 125,000 views and standbys of an engine at the peak. Pacing could only spread that.

## Options

| Option | Why not |
| --- | --- |
| Start a replacement only when the previous one's views are rebuilt | It keeps the 30 s of work, and a large view or a table in one partition still waits for its whole rebuild |
| Replace one replica at a time, and promote standbys | The same work, more states in the gateway, and nothing for a single engine. An [earlier attempt](bugs/O1-reload-after-a-deploy.md) failed |
| Keep the old arrangement for the old plans, beside a new one | Each change is applied twice until the last old view closes, and each deploy adds a generation |
| Treat old rows like narrow rows, and widen them when a new plan reads them | Whether a row is whole would depend on its reader, in every operator |
| Engines load the source's copy as a further input before the switch | The views would still end together |
| The source rewrites the rows under the old id | Every row of the table passes through the engines' live path as an update |
| **Widen the rows in place, and keep the input across the switch** | Chosen |

Only the last was built. The others were rejected from the code and the costs above.

## Design

**Widening** (`crates/dataflow/src/arrangement/widening.rs`). Operators already hold rows that differ from the arrangement's in columns that they do not read, since they skip such
updates. So a row can be exchanged for a wider one without telling them. From a version `V` on, changes keep the further columns. The snapshot at `V` passes through the engine's thread
on its way to the disk anyway, and replaces the rows in memory that have not changed since. The new base then takes effect like a merge to `V`. The few rows that fills took
from the old base meanwhile are read again by primary key. The input's records take their usual path throughout, so the buffer and the replay that caused
[T1401](bugs/T1401-records-overtake-a-deferred-rewind.md) are gone. An engine without a store needs no second copy any more.

Four details decide whether that is exact:

- An update that sets the further column to NULL looks unchanged beside an old row that lacks it. None is dropped during a widening.
- A read at an older cursor recognizes an update's new row by its address, so the history gets the wider row too.
- The old rows of the history are not widened. No hydration, evaluation or rewind may start below the end of the widening, and a rewind during it starts it again, [twice at most](bugs/T2403-rewinds-block-a-deploy.md).
- Every deploy reduces an input's readable columns to those that it reads. A later copy may lack the others.

**Equal copies** (`Table::equal_copies`). At a deploy's switch the source's new copy has the same rows as the old one, in the columns that were read. The application now says so, and an engine
names the input by the first id of such a series. Plans, bases and views therefore see no change, and the input is merely stale. Only the reader knows the log's id. It must follow the new
streams from exactly the deploy's record, with true record boundaries, so a log server ends a batch at each deploy, and the reader reopens its feed there on the same link. A load
of the changes since the switch would have lost those boundaries, and could have shown half a transaction. A base from before the switch is not continued after a restart. A resume reads
the copy that held its position, which also fixes [N151](bugs/N151-resume-across-a-copy.md).

**Preloading** (`crates/writer/src/approval.rs`). A changed query that reads the further column would still wait for the load. So for a table of 50,000 rows or more, the writer first deploys the
old queries with `Schema::upcoming_inputs`, whose columns engines add to their layouts. A source makes its copy live for that. The deploy then waits for an *approval*. The writer's state
machine knows no engines, so its I/O shell asks the monitor. An engine that is not ready, or makes no progress for 20 s, is not awaited. The wait only saves time: a deploy that
is approved early is as exact as one without it. A deploy that fails takes the columns away again.

## Results

`livejoin bench --scale 0.03 --history-scale 0.3 --partition-count 300 --engines 2 --duration 30 --fault 3s:deploy:DIR`, where the deploy adds a query of `issues.description`. It ran on four cores
of a shared and overloaded machine, once each. The figure is the slowest delivery of an unchanged query.

| Upstream | Before | After |
| --- | --- | --- |
| Simulated primary | 472 ms | 189 ms |
| PostgreSQL | 5,673 ms | 387 ms |

If the deploy instead changes the board's query to read that column, 12,000 views are replaced at once. The slowest first result of a tab was as follows, at load averages of 90 to 190. A change of the
board that reads no further column gave 1.3 s.

| Upstream | Without preloading | With it |
| --- | --- | --- |
| Simulated primary | 6.5 s | 2.0 and 2.6 s |
| PostgreSQL | 7.9 s | 2.0 s |

## Costs, and what stands in the way

- Operators keep the rows that they hold until those change, so such a row is in memory twice.
- No merge of an input starts while it is replaced. Its changes wait in memory, and a bulk write meanwhile [suspends the replacement](bugs/T2004-import-waits-for-a-widening.md).
- A deploy takes as long as the slowest engine's load. Of a smaller table, a query that reads the further column waits for its partition's load, and up to 2 s more while standbys there pass `V`.
- A further *table*, or a table that is now read replicated, [is preloaded too](bugs/T2402-deploy-switches-before-a-further-input.md), but a further index is not.
- A rewind to before the end of a widening loads that input again.
- A copy is not equal if a read column changes its type, if [a value is omitted](bugs/T2003-unreadable-value-makes-a-copy-unequal.md), or before `finalize-upgrade`. Its queries then wait for the load, as before.
