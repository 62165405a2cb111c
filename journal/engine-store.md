# The engine's store

## Problem

[Partial state](partial-state.md) needs the rows of each input at one version, readable by key and in the order of any
index. An engine has up to 30,000 inputs with rows and 2M without, and one input can have tens of GB. Changes have no
before-images. Versions of the last five minutes must stay readable. The disk is a cache, so a file may be lost but must
never be wrong.

## Own runs or LMDB

Both are built, and `experiments/lmdb-store` drives them with the requests that a real dataflow makes. Their answers have
equal checksums. The LMDB candidate runs on the calling thread, without syncs, checksums or old versions, all of which
favors it. It has a copy of the rows per index. RocksDB and fjall were several times as expensive in an earlier
prototype, and were not built again.

The figures are CPU µs of the whole process, from alternating runs on a machine with a load of 60 to 180 on 32 cores. Wall
times varied too much to report. The third LMDB run ended after its first boards, most likely because the disk filled up,
so the later LMDB rows have two runs.

| | Own runs | LMDB |
| --- | --- | --- |
| Boards: bytes per loaded row, at first; after changes | 184; 244 | 591; 1,013 |
| 1M issues in one index: the same | 98; 108 | 210; 726 |
| Load, per row | 2.1, 1.9, 2.1 | 3.8, 4.5, 4.3 |
| Change, 3 per merge | 42, 76, 70 | 185, 186 |
| Change, 200 per merge | 13, 11, 12 | 26, 26 |
| Change in 1M rows, 1,000 per merge | 7.2, 7.8, 7.2 | 20, 16 |
| Change in 1M rows, 100,000 per merge | 5.8, 4.5, 6.4 | 20, 23 |
| Board, warm | 505, 754, 695 | **161, 141, 143** |
| Board, cold | 1,166, 1,915, 1,955 | 1,399, 1,697, 1,543 |
| Board after changes, warm | 868, 1,404, 983 | **553, 371** |
| Board after changes, cold | 2,375, 2,921, 2,845 | 3,337, 2,206 |
| `LIMIT 50` of 1M, warm | 158, 164, 137 | **37, 33** |
| The same, 10 views per poll | 99, 100, 96 | **25, 21** |
| `LIMIT 50` of 1M, cold | 393, 333, 426 | 340, 257 |

LMDB reads warm data about four times as cheaply, and cold data at the same cost. It is warm only if the page cache holds
three to seven times as many bytes, and memory is what this work is meant to save. A page fault also blocks, so its reads
would have to move to other threads as well. Changes cost it two to four times as much, on one writing thread. Without
syncs a power loss can corrupt it undetected, and a read transaction that is held for five minutes stops it from reusing
any page. So the engine uses its own runs.

The prototype's 130 µs for a warm board was a wrong guess for the product. It had no threads, no layers and fixed-width keys.

## Changes without before-images

| Option | Judgment |
| --- | --- |
| Rewrite the input | Only for layers up to 32 KiB. Thousands of inputs of several MB get a few changes per minute |
| Look up the old row, and write a tombstone into each index | What the LMDB candidate does. It needs a primary index that no view reads, and a random read per change |
| **A layer lists the ids of the rows that it replaces** | Chosen. A merge reads nothing but the layers that it absorbs. The ids of upper layers are in memory, at most a quarter of the rows |

Older bases are then other lists of mostly the same layers, and a load is a stack of sorted chunks that is readable before
its compaction. The price is that a read passes over replaced rows. It counts them, and the count triggers a compaction.

## Blocks and compression

[A later entry](store-reads.md) replaces this choice.

One run each, with 50 partitions, before the changes of the next section. The noise of the reads is about ±40%.

| Blocks | Bytes per row | Load | Change, 200 per merge | Board after changes, warm; cold | Page, warm; cold |
| --- | --- | --- | --- | --- | --- |
| **LZ4, 16 KiB** | 194 | 2.0 | 16.5 | 1,140; 2,330 | 340; 650 |
| LZ4, 4 KiB | 223 | 2.1 | 16.0 | 1,530; 3,540 | 400; 740 |
| None, 16 KiB | 298 | 1.1 | 6.9 | 1,240; 2,860 | 290; 470 |
| None, 4 KiB | 300 | 1.1 | 7.8 | 1,660; 3,330 | 320; 850 |
| Zstandard 1, 16 KiB | 153 | 2.6 | 24.9 | 1,730; 2,580 | 450; 740 |

Each variant changes the two library calls in `block.rs`, and `--block-bytes` sets the size. Decoding was half of the read
threads' profile, so FSST per row looked attractive. But reads without any compression were no cheaper, which bounds what
FSST could gain there, and it was not built. It would still save the recompression in compactions.

## What each change gained

| Change | Before | After |
| --- | --- | --- |
| Upper layers are not compressed | 119, 15.7 and 10.6 µs per change at 3, 200 and 1,000 per merge | 75, 11.3 and 6.4, for 5% more bytes |
| Workers share a multi-consumer channel. Behind a mutex, each job woke a second thread | 380 µs per warm page | 210; no measurable gain for a board |
| Indexes with the same key share one run if all keys are small. Comments are read by issue in two orders | 299 bytes and 3.7 µs per loaded row | 184 and 2.1 |
| A load finds repeated keys by ranges of ids, not with a heap over all chunks | 8.0 CPU seconds from the last of 20M rows to the first read | 2.5 |
| Empty inputs have their own small entry and manifest record | 910 MB and 2.6 CPU seconds to open, for 2M inputs | 380 MB and 1.1 |

Leaving empty inputs out of the manifest opened in 0.25 s, and was wrong: a restart and a resume then loaded those streams
from the log, which two simulation tests caught. A load of 20M rows peaked at 500 MiB of memory, and its compaction took
3.9 µs per row. The experiment's modes `large-load` and `many-inputs` measure these.

## Known costs

- An empty input still takes about 180 bytes, and the manifest is decoded whole when it is opened or rewritten.
- A compaction is one job on one thread at a lower priority. It has no limit on its write rate, and starves on a machine
  without idle cores.
- A bulk update keeps the id of every row in memory until its compactions have caught up.
- A read by primary key that no view has an index for sorts the input first.
- Row ids are keyed 64-bit hashes, as in the dataflow. Two keys with one id would hide each other.
- The PostgreSQL source does not use this store. It reads the old row of each change synchronously, across partitions, and
  undoes changes in place. It would need a step that fetches a transaction's keys before applying it, an overlay of
  unmerged changes for the undo log, and a layout that does not come from a dataflow.
