# The first copy

**Problem.** The first copy took ten times as long as `COPY`. At the peak's write rate it would outlast the slot's limit of WAL, and start again.

All figures are for the first stage of `measure_postgres_path.py`: 2.5M rows with the routings of `examples/normalized`. They are from four cores of a shared machine
with a load of 60, where `COPY` took 2.3 s. So CPU time says more than elapsed time.

| Build | Elapsed | CPU time of the source's thread | Of the session's threads |
| --- | ---: | ---: | ---: |
| `0a24ba4`, two runs | 45 and 52 s | 27 and 33 s | 3 and 4 s |
| This design, on the [log-structured row file](source-pipeline.md), three runs | 12.7, 13.0 and 13.9 s | 5.7 to 5.8 s | 10.4 to 10.8 s |

The two changes were not measured apart. The source's thread also waited 6.2 s for a core, so it is still the limit: 2.4 times the time of `COPY`. A quarter of it copies bytes.

On an idle 32-core machine, the copy takes [2.3 to 2.7 times as long as `COPY`](source-pipeline.md#results), and that of `0a24ba4` 10 to 11 times.

**The wrong guess** was that PostgreSQL's one connection was the limit. The session used a tenth of the CPU time. The source's thread treated each row as a commit's change: it looked its key up
twice, stored its images, and read its parent again for each route. A third of the elapsed time came after the snapshot, when backfills read every row again to build the fan-out routings.

**Design.**

- **Routing without the store** (`routing/load.rs`). Tables are loaded in the order of their links, and each records the partitions of its keys in a sorted table of hashes. A row then
  needs one lookup per route, on any thread. Fan-out routings are chosen from PostgreSQL's row estimates, and written in the same pass.
- **One fallback.** A routing whose tables form a cycle, that exceeds its budget, or whose tables of hashes exceed 1 GiB is left to the stream's backfill. That replaces the rule that
  one oversized commit disabled the routings of every later snapshot.
- **Workers** parse, route, project, compress and sort by stream (`load_batch.rs`). The source's thread inserts without a lookup or a before-image.
- **Page ranges.** Up to four connections import the slot's snapshot, and read one range of `ctid` each. That needs no index and no knowledge of the key's distribution.

| Other option | Why not |
| --- | --- |
| Workers read parents from the row store | Its caches are behind one mutex, and the store changes meanwhile. The tables of hashes cost 17 bytes per parent and route, and only during the copy |
| PostgreSQL joins the parents | More load on the database, locks on several tables at once, and a second definition of equality |
| Spool the stream to a file during the copy, and confirm it | It only moves the unbounded backlog to the source's disk, and the revert guard needs the slot to keep deleted catalog rows |

**Bounded WAL.** A snapshot that has retained half of `max_slot_wal_keep_size`, or 10 GiB, omits its remaining tables. They are copied beside the stream, as after a migration, and such a copy
pauses while the stream is 64 MiB behind. It is slower, and its routings need backfills, but it retains no WAL. It ends only if the stream leaves the source's thread some time.
That was tested with 32 MiB, not at the peak's rate.

**Tests.** `compute_the_routings_of_a_load_and_backfill_the_others`, `copy_a_large_table_by_ranges_of_one_snapshot`, `copy_beside_the_stream_once_a_snapshot_retains_half_of_the_allowed_wal`,
and the simulation, whose snapshots use the same router.
