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

## Where an acknowledgement's time goes

All runs from here on had an otherwise idle 32-vCPU EPYC virtual machine, unless they say otherwise. They use the command
above for 8 to 70 s, with temporary probes around each stage. `livejoin_writer_part_quorum_seconds` and
`livejoin_writer_append_seconds` remain of those. Cells are p50 / p99 in milliseconds, from one run each, before the changes
of the next section except in the last column.

| Stage, at 60,000 commits/s | Write path alone | 10 log servers, compacting | With 400,000 tabs on the same machine | Separate machines, means |
| --- | --- | --- | --- | --- |
| The generator's tick | 0.5 / 1.1 | 0.5 / 1.1 | 0.6 / 9.7 | |
| Queue, execution and the wait for the seal (by difference) | 1.9 | 2.0 | 4.4 | 2.4 |
| Part quorum | 1.1 / 1.6 | 1.3 / 3.3 | 3.8 / 11.2 | 6.6 |
| Raft append | 1.0 / 1.6 | 1.3 / 3.3 | 4.9 / 13.7 | 8.6 |
| One journal write, of which each of those has one | 0.5 / 1.0 | 0.6 / 1.7 | 1.1 / 6.6 | 0.9 |
| Inside the primary | 4.0 / 6.0 | 4.6 / 8.2 | 13.1 / 25.2 | 17.6 |
| Acknowledgement | 4.9 / 7.3 | 5.5 / 10.2 | 16.0 / 33.5 | |

- **The write path alone meets the 10 ms goal.** The 1,000-row transaction is the likely
  cause of the one stall of 2.7 ms on the serial thread in 20 s. With key expiry and compaction running (both retentions cut
  to 20 s), p99 is 9.2 ms. The worst stalls are then deletions of data files, which held up a journal write for up to 17 ms
  on a disk that all servers shared.
- **With all tabs on the same machine, it is the scheduler.** The primary's serial thread and the log's event loops and
  journal threads spend as long in the run queue as running (`/proc/PID/task/*/schedstat`: 0.40 s against 0.41 s per second).
- **On the separate machines, it is the primary's network.** Its tunnel in user space used 90 to 95% of a core, and a bare UDP
  round trip from there took 5 ms at the median and 13 ms at p99. A commit crossed that tunnel six times. The serial thread
  was 39% busy.

## Changes for latency and three times the peak

| Change | Gain |
| --- | --- |
| The primary's links run on three threads of their own, and a poll executes 256 operations instead of 1,024 | The serial thread costs 4.2 to 5.5 µs per commit at 180,000/s, typically 4.8. It was saturated, or nearly, at 5.1 to 5.6. No gain in latency at 60,000/s on loopback |
| Prefetching the undo log's tail, the next free block and the next batch of transactions | 4.9, 4.7 and 4.9 µs became 4.5, 4.6 and, under the profiler, 5.2. Not established |
| Replicas report stored parts to the leader, which has had the record since its seal | Five hops instead of six inside the cluster, and four crossings of the primary's interface instead of six. In simulated time with hops of 10 ms on average: 63.2 ms became 49.5. On loopback: nothing (p99 9.8, 7.4, 7.4 against 7.3, 7.5, 7.7). It costs the leader one message per server and record |
| Followers omit repeated Raft acknowledgements, and learners send every eighth | By count, the leader of 10 servers receives about 3 per record instead of 18. Not timed |
| Loads are paced by the delay that they add to commits, at most about 2 MiB per poll; load and maintenance threads run at nice 5 | Four of 12 engines killed, with TLS, one run each: the worst second's acknowledgement p99 fell from 156 ms to 27, and the log's longest poll from 54 ms to 7. The loads take longer, and the slowest subscription recovered in 1.0 s instead of 0.6 |
| `--compress-parts` (LZ4 on the link threads), off by default | 43 MB/s less, of the roughly 100 that the primary sends. It costs 0.3 cores, and 0.5 ms on loopback. One comparison on separate machines, on two different sets of them, showed no gain |
| A record's responses are released newest first, so that a connection writes once | None: 44,000 TCP segments/s before and after. A connection rarely woke before its last response was ready |

Together, in alternating runs of 10 s at 180,000 commits/s (`--commit-rate-factor 15`), and with the other crates'
changes of the same period:

| | Acknowledgement p50 (ms) | p99 (ms) | Serial thread busy |
| --- | --- | --- | --- |
| Before | 131, 94, 10.1 | 230, 196, 55 | 100%, 98%, 92% |
| After | 7.3, 7.0, 8.7 | 14, 11, 196 | 84%, 85%, 84% |

Three times the peak is held, without slack: some runs have a few seconds in which the serial thread falls behind, for a
cause that was not found. A run with key expiry had one that reached 0.5 s. One run held 240,000/s at p99 94 ms, and
another was up to 1.3 s behind at 216,000/s. The separate machines held 120,000/s at p99 150 ms.

## What did not work

- `top -H` showed the serial thread at 99.9% on the separate machines, which motivated the link threads. That row was the
  whole process. The threads help at 180,000/s, but were not the remedy for the latency there.
- A scheduler slice of 0.3 ms (`sched_setattr`) for the write path's threads seemed to lower the p99 with all tabs from 33 ms to
  27. Switched on and off every 6 s within one run, it changed nothing.
- Appending the record while its parts are still being stored would hide a whole round. It was rejected by reasoning. A new
  writer would have to abort a record whose parts never reached a quorum, and only the word of all three replicas proves
  that, since one may have lost its disk. A writer and a log server that fail together would stop commits.
- Putting the parts into the Raft entry needs one round and no abort, but only works while the voters store every shard.
- Letting followers acknowledge to the writer would save a hop of the acknowledgement, and add it to the delivery latency.

## Open

[commit-rounds.md](commit-rounds.md) continues from here.

- The p99 of 25 ms is missed on the separate machines (56 ms with six log servers), and with all tabs on one machine (27 to
  39 ms in three runs). The direct reports to the leader have not been compared with their absence on a real network.
- That run on separate machines had a p99 of 35 to 43 ms in most seconds, and 60 to 106 about every 5.2 s. The cause is
  unknown. A flush is due about every 2 s there, and its steps on the event loop took at most 7 ms on an idle machine.
- One serial thread bounds the rate, at 4 to 5 µs per commit here and about twice that on the separate machines. Its profile is
  flat: prefetching 12%, copies 12%, nothing else above 9%. Going further needs the row store sharded by key.
- A log server writes to its readers on its event loop, so 1,000 engines on three servers delay acknowledgements. Link
  threads serve only links that a node opens.
- Loading a busy stream merges all its retained parts, which takes 0.1 to 0.3 s of CPU.
- A large transaction cannot be overtaken: its parts carry their record's index and position, so they cannot be stored ahead.
