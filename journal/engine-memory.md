# An engine's memory and time per view

**Problem.** Standby views double an engine's views and rows, and the service should still need less memory and time than the release.

**Method.** Unless a figure says otherwise, it is one run on three cores of a busy shared machine, without LTO, of an engine that holds the views
of `--scale 0.03 --history-scale 0`: 31,000 views and 1.1M rows. That is a quarter of an engine at the peak. Live bytes come from
[a sampling allocator](../experiments/heap-profile.patch), which also lists mimalloc's pages by block size. Times are from `perf`, and varied by a third with the other load.

## What each change gains

The engine had 1,020 MiB resident, of which 680 were live. It now has 490, of which 370 are live.

| Change | Why | Gain |
| --- | --- | --- |
| **Narrow rows** | Boards count four times as many comments as any view shows. A count needs only the key of an old row | 570,000 rows take 24 bytes instead of about 130: 60 MiB |
| **A passive input merges a bulk record at once** | The end of a load stayed for 135 s, and the first view applied it to its arrangement. Its parts also pinned mimalloc's large pages | 100 MiB live. With the next two, 370 MiB resident |
| A block cache of 16 MiB instead of 64 | A key is read once, and then stays in its arrangement | 50 MiB |
| Capacities that fill the allocator's block sizes | mimalloc has four sizes per power of two | Used blocks exceed the live bytes by 3% instead of 13% |
| **mimalloc without large pages** | Pages of 4 MiB per thread and size, for blocks of 84 to 512 KiB, were a quarter full | 68 MiB resident |
| A temporary row on the stack | Each thread of the store had a page of rows per size | 18 MiB |
| Tables of keys and row headers without padding | `u128` aligns to 16 bytes | 12 and 10 MiB |
| Log servers purge after 10 s instead of never | They stayed at the size of the bulk load | Three take 415 MiB instead of 1,000. The cost to a bulk load was not measured again |
| **Many keys per read request,** with one cursor | A board asks for one key per issue, and a request's structs, queues and seeks cost more than its 3.5 rows | Store and fills fell from 33% to 29% of the thread while views open, and its time by about a fifth |
| Prefetches for first results | | Within the noise |
| Ordered aggregates in a sequence | A `BTreeMap` with one label took 630 bytes | 61 MiB to under 18, with `--schema normalized --scale 0.015` |
| No selection of merges while the last one waits | It sorted 90,000 inputs every 50 ms | 10% of the thread after that schema's load |

BENCH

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
| Blocks of 4 KiB instead of 16 | The threads that read took a third longer |

## What remains

Of the 370 MiB, whole rows take 100, narrow ones 13, their slots and indexes 55, delta joins 55, results 35, windows and joined pages 23, views 16,
recent events 20, and blocks 16. Nothing large is left but the values of shown rows. A board's result could refer to the rows of its join, for about 13 MiB.

A commit's time is still flat: applying it 9%, operators 30%, results and their encoding 11%, sockets and the runtime 14%. Most of the rest is the views that open and close.

- **`--schema normalized`** has about 90,000 inputs at any scale, and each merge writes a file. The parts of a bulk write are too small to be merged at once,
  so the first views still expand 128 MiB of them to 400. Merging them first would take about 18 s of CPU time instead of 2. Several inputs should share a file.
- **`--history-scale 10`** keeps every issue that `status_counts` counts, and a left row for every issue of an `inbox`. Narrow rows for aggregating scans would save
  only the titles. The rest needs old rows in the log's parts.
- **Wide values** are still stored once per index and routing. Routings are different inputs, often on different engines, so one engine cannot share them.

GROWTH
