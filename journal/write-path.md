# The write path at peak

## Problem

With the peak workload's transactions, the primary's one state machine thread was saturated at 52,000 to 60,000
commits/s. On an idle 32-vCPU machine that ran the whole cluster at full rates, acknowledgements took 54 ms at the median
and 101 ms at p99, and the bulk load ran at 580,000 rows/s.

## Roofline

Measured with scratch programs on the development machine, a 32-vCPU EPYC virtual machine without cycle counters.

| Resource | Cost |
| --- | --- |
| Dependent load in 0.5 MiB, 4 MiB, 2 GiB | 7 ns, 105 ns, 325 ns |
| Independent loads in 2 GiB | 13 ns each |
| `memcpy` | 14.6 GB/s |
| First touch of a huge page | 1.3 ms on average, 7.7 ms at worst |
| Append 96 KiB and `fdatasync` | 0.57 ms, 0.20 ms of CPU |
| Overwrite 96 KiB and `fdatasync` | 0.31 ms, 0.13 ms of CPU. `O_DIRECT` is the same; `fallocate` alone gives 0.42 ms |
| FSST, LZ4 | 1.3 µs and 0.6 µs per 230-byte row |

A commit has 3 rows, a key and 600 bytes. The bounds below are reasoning from those figures.

| Stage | Bound | Before | After |
| --- | --- | --- | --- |
| Primary, serial, per commit | 2 µs: 50 overlapped misses, 8 copies, 3 sends | 15 to 19 µs | 6 to 8 µs; 10 to 11 with 8 log servers at 300 records/s |
| Primary, other threads, per commit | 5 µs: JSON, one FSST row, sockets | 22 to 30 µs | 10 to 22 µs |
| Primary, serial, per loaded row | 0.5 µs | 2.4 to 2.9 µs | 1.5 to 1.9 µs |
| Standby, serial, per loaded row | 0.3 µs | 2.3 to 2.7 µs | 1.4 to 1.6 µs |
| Three log servers at 60,000 commits/s | 1 core: 600 fsyncs/s and 36 MB/s of LZ4 each | 2.1 to 2.5 cores | 1.2 to 2.0 cores |
| Acknowledgement, median | 3 ms: half an interval, 2 fsyncs, 6 hops | | |

"Before" and "after" are CPU times per thread from `/proc`, during

```sh
livejoin bench --scale 0.2 --history-scale 0 --partition-count 10000 --tab-share 0.001 --commit-rate-factor 5 --worker-count 20
```

Other work kept the load average between 8 and 137, so they are inflated, and ranges cover all runs. A busier machine
also makes fewer, larger records, which flatters the cost per commit.

## Changes

Most were measured in groups, with one run per step. A gain below a quarter is not established.

| Change | Gain |
| --- | --- |
| Slabs instead of slotted pages; before-images kept compressed; a write set that reads only the rows that it updates; prefetch instructions across requests; transactions freed off the serial thread | 15 to 19 µs per commit became 9.6 |
| The same step on other threads: one socket write per record and connection, a 16 KiB read buffer | 22 to 30 µs became 15 |
| Requesting index buckets in a loop of their own | That step's share of the serial thread fell from 27% to 11%. A prefetch that misses the TLB holds up retirement, so only those within one reorder window overlap |
| A thread pool compresses the standby's rows | 2.6 to 2.7 µs per loaded row became 1.45 |
| A thread takes the page faults of new slabs | Moves 0.05 to 0.15 µs per row; not visible in the total |
| Recycled journal files and a reused frame buffer | Journal thread: 0.55 to 0.25 µs per loaded row, 3.3 to 1.2 µs per commit |
| The allocator never purges | Page faults per load: 200,000 to under 1,000. Huge pages: 57% to 99% of memory. Log event loop: 1.0 to 0.6 µs per loaded row. A log server stays at up to 1.1 GiB instead of 0.4 |
| Data files are synced in 512 KiB pieces | Not measured. Reasoning: all replicas flush 15 MB at nearly the same time, which a quorum cannot hide |
| A merge waits for half of the snapshot and the retained parts | Not measured. Reasoning: a busy stream is rewritten every 210 s instead of every 30 s |
| A merge that finds no garbage writes nothing | A test shows no rewrite of inserted rows. It saves one rewrite of all loaded data on three replicas |
| The standby undoes a rewind in memory, and a closed link leaves 0.3 s of the lease | At 1,200 commits/s a failover delays acknowledgements by 0.45 s; a killed primary took 1.1 s before |
| Transactions run in slices of 8,192 rows | Earlier commits are acknowledged and the lease is renewed meanwhile. Later commits still wait |

## Wrong guesses and defects

- A purge delay of 10 s was expected to remove the page faults. Alone it changed nothing measurable; with a minimum purge of
  2 MiB it left 15% of them, and 75% huge pages. Only never purging removed them.
- The flat profile looked like a lack of headroom. It was about 70 dependent misses per commit, spread over everything.
- A test for the skipped merge showed that deletes were weighed by their own few bytes, so the snapshot of a deleted
  stream was never reclaimed. Block headers now count puts and deletes.
- With 8 log servers at peak, readers reported 1,266 frontier violations that were none. A lagging server pushed a part,
  which closed the fetch of it, and answered that fetch after the reader had forgotten the part's name.
- A standby that fell behind made it worse: it fetched, from three replicas, parts that were already in its sockets, and left
  servers whose links it had read less far. A failover then stalled writes for 17 s. It now waits for pushes.
- Its compression was a fork and join per message. Whenever a worker was slow to get a core the standby waited, ended the
  bulk load behind, and missed the 5 s of a failover. It now compresses a batch itself if the workers' result is not there.
  In one run at 60,000 commits/s with 8 log servers it then fetched 219 parts instead of 119,000, a rewind of 2 s delayed
  acknowledgements by 0.14 s, and a failover by 0.54 s.

## Open

- Latency and maximum throughput have not been measured on an idle machine. On the loaded one, the best run with three log
  servers held 60,000 commits/s at p50 6.3 ms and p99 13 ms, but its log servers had restarted on a full disk during
  the load; most runs had a p99 of hundreds of milliseconds. The bulk load reached 530,000 rows/s at best. An offered
  180,000 commits/s was not held, and at 6 µs per commit it needs more than one serial core.
- Engines keep the eager fetching, so one that falls behind triples the traffic of its missing parts.
- A large transaction cannot be overtaken: its parts carry their record's index and position, so they cannot be stored ahead.
- No run lasted the 330 s after which idempotency keys expire, or the 6 minutes after which compaction starts by default.
