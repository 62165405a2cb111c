# The dataflow's part of a first result

## Problem

Opening a view cost an engine 500 µs at full size. In a profile of the release at scale 0.02 with all rows, the dataflow took 115 of the event loop's 165 µs:
46% in operators, 21% in fills. No function had over 5%. The aim was a third of that. **It was missed: the dataflow's time fell to between 0.4 and 0.6.**

## What a view has to read

`cargo bench -p livejoin-dataflow --bench first_results` opens the views of `examples/boards` on about the rows of scale 0.02, without a cluster. Each line is one query alone, per view.
A change does not name its old row, so a count or an aggregate must hold all rows that it has read.

| Query | Least: levels; keys; rows held | Keys read | Rows read | Rows held, before; now | µs, before; now |
| --- | --- | ---: | ---: | --- | --- |
| `board` | 2; 1 + 81 issues + their users; 81 issues, 245 narrow comments and the users | 92 | 339 | 339; 339 | 380; 163 |
| `status_counts` | 1; 1; every issue of the project | 1 | 182 | 182; 182 | 125; 53 |
| `issue_detail` | 2; 2 + the authors; the shown rows | 3.8 | 5.8 | 5.8; 5.8 | 26; 15 |
| `my_issues` | 1; 1; the shown rows | 1 | 19 | 19; 19 | 30; 14 |
| `inbox` | 3; 1 + 43 issues + the authors; 43 issues, 20 comments and their authors | 47, now 49 | 171, now 177 | 171; 100 | 334; 128 |
| All, which share rows | | 19, now 20 | 95, now 98 | 71; 58 | 138; 83 |

The times are one concurrent pair of runs on a busy shared machine, without LTO. The last line runs on the heap that the others have left. Alone it gave 145 and 151 µs before, and 74 and 87 after the first four changes.
The earlier build ran an earlier form of the benchmark, which queued all reads.

So the number of keys was already the least that these indexes allow, and only `inbox` held too much. The waste was per key and row: 780,000 instructions per view, or 8,000 per row (callgrind, 40 teams).
A view does about 600 hash operations and misses a cache of 1 MiB 1,900 times, so 30 µs is a guess at the limit of this design. `examples/normalized` has the same keys, plus two levels and about
81 keys for a board's labels, and a guard of two or three keys for three of the queries. It was not counted by a run.

## The changes

| | Change | Why | Instructions per view |
| --- | --- | --- | ---: |
| A | None | | 779,000 |
| B | **A waiting join tests one key.** It remembers how many of its queued keys it has requested. A key is encoded and hashed once per batch, and one table has its whole state | Each response woke every instance that waited on its input, which demanded up to 1,024 keys again | |
| B | **A fill adds rows only to the index that was read,** a key at a time. The fill of another index finds them in memory and links them then | An issue entered four indexes, each with a filter or two hashes | |
| B | A merge sorts prefixes, and tests only the rows before its end | It computed the position of every row and put it into a tree | 396,000 |
| C | Short rows are built in one pass. Containers below 1 MiB grow by 1.4 instead of 1.2 | Copies on growth were a third of the cache misses. It costs 2% more memory | 365,000 |
| C | **A merge keeps the first rows of all its keys together.** A key's state has 7 bytes for the end of its filled part | `inbox` held 128 comments to show 20 | 369,000 |
| D | A step answers cached reads itself. A lookup registers a watched key once. Closing a view prefetches its rows | A view waited in three queues per level | Not counted |

Each build has the changes above it. They ran at the same time on 8 cores each of an otherwise idle 32-core machine, in rotating order and with a new seed per round, as `livejoin bench --engines 2 --binary FILE`.
The figure is `open_engine_cpu_us_per_view`, which includes the store, compression and the last merges of the load. All four have [the new store](store-reads.md). No result was wrong.

| Options | A | B | C | D |
| --- | --- | --- | --- | --- |
| `--scale 0.04` | 261, 201, 188 | 230, 148, 163 | 238, 141, 145 | 224, 157, 152 |
| The same: engine cores in the window | 0.35, 0.30, 0.34 | 0.31, 0.30, 0.33 | 0.22, 0.31, 0.30 | 0.23, 0.29, 0.31 |
| The same: MB of both engines | 2,054, 2,039, 2,062 | 2,062, 2,001, 2,018 | 1,981, 1,919, 1,922 | 2,000, 1,890, 1,917 |
| `--scale 0.005 --history-scale 10`, once | 951 | 712 | 697 | 635 |
| The same: MB | 1,318 | 1,318 | 1,073 | 1,060 |
| `--scale 0.01 --giant-team`, twice | 300, 302 | 252, 263 | 249, 250 | 239, 238 |
| The same: the team's slowest delivery, ms | 455, 487 | 639, 514 | 602, 532 | 573, 553 |
| `--scale 0.01 --schema normalized` | 286, 265, 254 | 275, 262, 250 | 277, 241, 233 | 284, 239, 275 |

- B is most of the gain. C saves memory, and perhaps some time.
- **D gains nothing on the default workload,** although the benchmark without a cluster gave 13 to 15%. It gained 4 to 9% with more history and with the giant team, in three runs.
- **The giant team's slowest delivery rose by about a fifth,** from B on. The cause was not found.
- **The normalized schema gains nothing that these runs can show.** In its profile, applying the rest of the load to activated inputs and merging it took more than the operators.

## Wrong guesses

| Guess | Result |
| --- | --- |
| Page faults dominate | Zeroing took 34 µs per view in one profile. The same machine zeroes reused memory at 0.05 ns per byte, which is 1 µs. Only memory that the host has not backed yet is expensive |
| Half the instructions are half the time | They were 0.7 of it. The rest waits for the 10 to 15 cold tables of a partition |
| Holding fewer comments saves time | Finding the first rows costs about what filling the others did. A count of a truncated key also reads it again: 3% more keys |
| Narrow rows for `status_counts` | Not built. Boards and inboxes need the titles of many of those rows, and would replace them |

## Exactness

The seeded schedules keep too few rows of a merge on purpose, and answer some reads within the step. Of seven rules that were removed one at a time, they missed one: the update of a narrow row
must enter an index that was deployed later. It has its own test. The changed schedules also found [an older wrong result](bugs/N1410-row-changes-between-two-scans.md).

## What stands in the way

The profile is flat again: hash tables take a fifth, and nothing else over 6%. A board's row enters about eleven tables, most of which only an update reads.

- Building those at the first update would spare idle streams that work, but add it to the latency of that update. It was not built.
- Old rows in the log's parts would let counts and aggregates hold nothing, which is about half of the rows. That changes the log's format.
- A page that runs out of matches reads all its truncated keys again, once, on the path of an update.
