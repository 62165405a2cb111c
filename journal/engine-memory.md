# An engine's memory and time per view

**Problem.** Standby views double an engine's views and rows, and the service should still need less memory and time than the release.

**Method.** Unless a figure says otherwise, it is one run on three cores of a busy shared machine, without LTO, of an engine that holds the views
of `--scale 0.03 --history-scale 0`: 31,000 views and 1.1M rows. That is a quarter of an engine at the peak. Live bytes come from
a temporary hook that samples allocations by address and size, and pages by block size from `mi_heap_visit_blocks`. Times are from `perf`, and varied by a third with the other load.

## What each change gains

The engine had 1,020 MiB resident, of which 680 were live. It now has 550, of which 370 are live.

| Change | Why | Gain |
| --- | --- | --- |
| **Narrow rows** | Boards count four times as many comments as any view shows. A count needs only the key of an old row | 570,000 rows take 24 bytes instead of about 130: 60 MiB |
| **A passive input merges a bulk record at once** | The end of a load stayed for 135 s, and the first view applied it to its arrangement. Its parts also pinned mimalloc's large pages | About 100 MiB live. With the next two, 390 MiB resident |
| A block cache of 16 MiB instead of 64 | A key is read once, and then stays in its arrangement | 50 MiB |
| Capacities that fill the allocator's block sizes | mimalloc has four sizes per power of two | Used blocks exceed the live bytes by 3% instead of 13% |
| A temporary row on the stack | Each thread of the store had a page of rows per size | 18 MiB |
| Tables of keys and row headers without padding | `u128` aligns to 16 bytes | 12 and 10 MiB |
| Log servers purge after 10 s instead of never | They stayed at the size of the bulk load | Three take 415 MiB instead of 1,000. The cost to a bulk load was not measured again |
| **Many keys per read request,** with one cursor | A board asks for one key per issue, and a request's structs, queues and seeks cost more than its 3.5 rows | Store and fills fell from 33% to 29% of the thread while views open, and its time by about a fifth |
| Prefetches for first results | | Within the noise |
| Ordered aggregates in a sequence | A `BTreeMap` with one label took 630 bytes | 61 MiB to under 18, with `--schema normalized --scale 0.015` |
| No selection of merges while the last one waits | It sorted 90,000 inputs every 50 ms | 10% of the thread after that schema's load |

## At the peak

`livejoin bench --scale 1 --history-scale 0 --duration 20` with standbys, alternately on an idle 32-core machine. One build is `830ef6e` with all these changes reverted,
whose first run exceeded the timeout of 170 s. The other is `830ef6e` with [the patch](../experiments/no-large-pages.patch) below, **which is not merged**. Without it, expect about 1.2 GiB more.

| | Without the changes | With them |
| --- | --- | --- |
| `service_memory_bytes`, GiB | 46.1, 46.0 | 29.7, 29.7, 29.7 |
| Engines; log servers, GiB | 39.7; 2.7 | 25.1; 1.3 |
| Engine cores | 7.04, 7.07 | 8.01, 7.86, 7.81 |
| `open_tabs_s` | 48.6, 45.4 | 51.2, 45.7, 38.4 |
| Delivery p99, ms | 295, 158 | 385, 197, 124 |

So standbys now cost about no memory against the release's 30.3 GiB, but the target of 0.8x is missed, and **engines take 11% more time** in the window, in which they still open standbys.
The likely causes are the smaller block cache and the second read of a counted key, which were not separated. Opening tabs is no faster: the machine is saturated then.

## Narrow rows

| Option | Judgment |
| --- | --- |
| A second arrangement with fewer columns | Not built. Every change would be applied twice, and both would follow one base |
| No rows at all, and a read of the old row per change | Not built. It would also free the 30 bytes of index per row, but puts the disk on the path of every commit |
| **A flag in the row, and a second set of filled keys** | Chosen. To other readers a narrow row is a row that is not in memory, which [partial state](partial-state.md) already makes exact |

A view that then shows such a key reads it again. The seeded schedules had no narrow row at first, because some query of their application counts by every column.
They now have a second application, and a deploy that indexes the missing columns. It fails within 20 seeds without any one of the four tests of the flag.

## What did not help

| Tried | Result |
| --- | --- |
| Purging in pieces of 64 KiB instead of 2 MiB | 1,025 MiB instead of 1,020. The waste was inside mimalloc's pages |
| No transparent huge pages | 890 MiB, for about a fifth more time |
| mimalloc without its large pages, which were a quarter full | 68 MiB less per engine. But a slab of 128 KiB then probably takes 192, and the primaries grew from 12.0 to 16.4 GiB. Merge it once the writer's slabs fit |
| Blocks of 4 KiB instead of 16 | The threads that read took a third longer |

**A defect that the benchmark hid.** The table of keys first took its index from the high bits of the hash. A large key is read in the order of its row ids, which are also the
hashes of the keys that refer to those rows, so a join inserted one ascending cluster: 13 s for 100,000 keys. A test on PostgreSQL found it by its timeout.

An independent model recorded clients under engine and gateway faults, rewinds and deploys, twice, and found no wrong one among 77,852 results.

## What remains

Of the 370 MiB, whole rows take 100, narrow ones 13, their slots and indexes 55, delta joins 55, results 35, windows and joined pages 23, views 16,
recent events 20, and blocks 16. Nothing large is left but the values of shown rows. A board's result could refer to the rows of its join, for about 13 MiB.

A commit's time is still flat: applying it 9%, operators 30%, results and their encoding 11%, sockets and the runtime 14%. Most of the rest is the views that open and close.

- **`--schema normalized`** has about 90,000 inputs at any scale, and each merge writes a file. The parts of a bulk write are too small to be merged at once,
  so the first views still expand 128 MiB of them to 400. Merging them first would take about 18 s of CPU time instead of 2. Several inputs should share a file.
- **`--history-scale 10`** keeps every issue that `status_counts` counts, and a left row for every issue of an `inbox`. Narrow rows for aggregating scans would save
  only the titles. The rest needs old rows in the log's parts.
- **Wide values** are still stored once per index and routing. Routings are different inputs, often on different engines, so one engine cannot share them.

## Many engines

`--scale 0.05 --history-scale 0 --warmup 10 --duration 12`, with as many gateways as engines, once each on 16 shared cores:

| Engines | Engine cores | Gateway cores | Engine µs per commit | MiB per engine |
| --- | --- | --- | --- | --- |
| 4 | 1.36 | 0.69 | 450 | 417 |
| 64 | 4.95 | 1.99 | 1,650 | 121 |

**The cost per commit is not flat.** An engine of 64 gets 18 progress messages per second, so idle records are not the cause. It wakes for nearly each of its own commits with cold caches,
and half of its time is outside the engine's poll. A second run with 64 took 1.65 and 1.44 cores but had a p99 of 705 ms, and the release 2.01 and 2.23 at 137 ms:
a starved node batches more, so these runs give no ratio. A run with 128 did not finish in two minutes.
