# What the disk costs an engine

## Problem

With [partial state](partial-state.md), engines took 85% more CPU time than with all rows in memory, in a flat profile.

## Method

```sh
scripts/measure_engines.py livejoin -- --binary BUILD --scale 0.12 --engines 2 --history-scale 0 --duration 92
```

The figures are the cores of both engines on an 8-core virtual machine. The same build varied by 15% between runs, so small changes were
compared by running two clusters at half that scale side by side. Equal builds then differ by about 2%. Each figure is one run.

`76a3214` took 0.57 cores, the build with the disk 1.05, and that build with `--in-memory` 0.60. Of the difference, the engine's thread had
0.24, merges 0.14 and the threads that read 0.07.

## What each change gained

The first four were built together, and took the engines from 1.05 to 0.75 cores. Their shares are from the profiles before and after.

| Change | Why | Gain |
| --- | --- | --- |
| **Passive inputs** | Half of all changes go to second replicas, which built a row, indexed it, copied it for a merge, and evicted it. They now append bytes to a buffer | Applying changes fell from 5.4% to 2.0% of a smaller total, and the buffers cost about 3%. The history holds half the changes, so its default halved |
| Larger merges | 32 MiB of unmerged changes lasted 7 s, so most merges rewrote their whole input. They now wait for 45 s or 128 MiB | Merges fell from 0.14 to 0.07 cores, and from 11 to 5 MB/s |
| Eviction by net growth | The sweep's rate followed the merged bytes, although a changed row that a view watches cannot be evicted | From 2.4% to 0.4% |
| A key needs no read if another index has filled it | A view of one issue read from disk the row that the board had in memory | 1,100 to 660 reads per second. The others are the comment counts of new issues |
| Reads of cached blocks on the engine's thread | Two wake-ups and a second poll cost more than the read | The threads that read fell from 0.03 to 0.003 cores |
| Purging only whole huge pages | | 77% to 87% of the memory in huge pages, and 2% of the time, for 5% more memory. Before passive inputs it gained nothing |
| One codegen unit for the engine's crates, with a prefetch of the bindings of scans | | 4% together |

Three smaller changes were not measured by themselves: histories are compacted per input in batches, the changed keys are in a table that
can be prefetched, and merges follow a schedule instead of a scan of all inputs every 20 ms.

## What failed

**A stack of freed blocks in front of the allocator.** mimalloc took 7% of the engine's thread, nearly all in cache misses on its free lists. A
stack per size class removed that from the profile, and the total stayed at 0.44 cores: the misses moved to the callers. An engine sleeps 900
times per second, and finds its caches cold each time, so even the block that it freed last is a miss. That is also why the profile is flat.
[The patch](../experiments/block-cache.patch) is kept.

**Blaming the cgroup.** At peak, delivery p99 had been 111 ms in a cgroup and 60 without, which looked like direct reclaim or dirty throttling.
At scale 0.05 with all rows, engines in cgroups of 1,400 MiB hit their limit 30,000 to 40,000 times in a run. Delivery p99 was 5.8 and 5.3 ms, against
6.2 without a cgroup. So nothing was built for it. That was after the merges had halved, and the earlier build was not run this way.

## A takeover from a cold cache

One of three engines pauses at scale 0.1 with all rows, so each survivor takes over 17,000 views, as at peak. The page cache is empty.

A view took 13 reads of keys and 3.7 blocks, and 320 µs of the engine's thread. Eviction was 12% of that, although every new row was
needed, and reads of cached blocks were about 8%. After 5 s the survivors also began to load their new second replicas, on 3 cores. A change of a
live view that needed a read waited behind all those of the resumes. So now:

- The reads of records overtake those of first results and resumes.
- While 512 fetches wait, eviction and the loads of gained partitions wait too. Those loads then run about two at a time.
- In a burst, the engine's thread leaves even cached blocks to the other threads.
- The kernel does not read ahead. The machine's disk was set to 8 MiB, for blocks of a few KiB.

**None of this measurably shortened the takeover.** The slowest delivery was 5.9, 6.3 and 9.9 s before, and 6.5 to 8.0 s in four runs after. The
machine's speed varied more than the builds: the runs of 6.3 and 6.5 s were consecutive, and three variants of the read queue took 9.2 to 12.5 s just
before the run of 9.9 s. The engine's thread stays about 90% busy, so the next step is less work per view.

## What is left

- A count keeps all the rows that it has counted in memory, and a takeover reads them all. Comments are most of both.
- A new issue's comment count is a read that finds nothing. A filter of each layer's keys would answer it.
- Creating a file is a third of a small merge on ext4. Several merges could share one.
- A warm second replica would take over as fast as `76a3214`, for twice the rows in memory.
