# The log's storage layout

## Problem

At peak a server receives about 120,000 parts per second of about 300 bytes each, for 30,000 streams, and must make them
durable with one fsync per group. It must load any stream at any version of the last six minutes, and hold 37 GB of
mostly idle rows without rewriting them again and again.

## Options

Only the last one was built. The others were rejected by reasoning, with these estimates.

| Option | Estimate |
| --- | --- |
| A file per shard | 38,000 fsyncs per second. |
| An embedded LSM store keyed by stream and record | Level compaction rewrites idle ranges that overlap busy ones, its threads cannot run in the simulation, and dropping versions below the horizon needs the timeline history inside a compaction filter. |
| Keep the journal, and index every part | 43M index entries for six minutes, about 1 GB; 25,000 random reads to load one busy stream; a restart scans 12 GB. |
| A journal, flushed every 32 MiB into a file with one block per stream | Every part is written twice, the second time compressed. About 4,000 index entries per second; at most about 400 reads per stream; a restart replays one or two journal files. |

## Decisions within it

- **A stream's history is a set.** Blocks may overlap and repeat parts; a read sorts them by record and entry. So a late
  part, a repeated replay and a block copied from a peer need no special case, and liveness need not be stored.
- **The checkpoint is a file of its own,** written by the flush. The first design put it at the head of each journal
  file, which would have delayed acknowledgements by its write once per second.
- **Two kinds of repair.** Copying a shard needs a peer that is complete, and with a write quorum of two there may be
  none: each replica can lack a different part. So parts are fetched by id where the records are known, and shards are
  copied only for ranges whose records were skipped or whose blocks were lost.
- **Retention uses the monotonic clock,** not the records' wall-clock time. Record times would need clamping against
  forward jumps, which needs a monotonic clock anyway. The cost: a restarted leader retains up to one more period.
- **Records are kept for 64 MiB,** about 50 s at peak, not for the whole retention (estimated 475 MB). Loads need only
  blocks, and replaying 43M part fetches would be far slower than copying shards.

## Measurements

`cargo bench -p livejoin-log`: one server, 1 GB of rows that are half random, 400 parts per record, one record at a time,
10 s retention. The 32-vCPU machine had a load average between 10 and 58 from other work, and each variant ran once, so
differences below a factor of two are not established.

| Variant | Event loop per record, 8 readers | With 1,008 readers |
| --- | --- | --- |
| First version, glibc's allocator | 2.3 to 2.8 ms | 5.0 ms |
| mimalloc, as in the binary | 1.5 to 1.9 ms | 2.6 ms |
| Pushes check a stream's newest part before a binary search | 1.3 to 2.1 ms | 2.4 ms |
| Data files written from separate blocks (affects other threads) | 1.1 to 1.4 ms | 2.4 ms |

The guess before measuring was about 1 µs per part; it is several. The profile shows cache misses in the per-stream lists
and the subscription index, and allocation. The binary search was 12% of the event loop's samples, and the same function
was under 1% of the process with the check. Clearing fresh pages for one buffer per data file was 21% of all samples of the process, so
files are now written from their separate blocks.

In those runs, data files were 1.19 to 1.35 times their live bytes, a restart took 0.32 to 0.46 s, and loading 15,000
empty streams took about 1 ms (14 ms once). Compaction wrote 1.2 to 2.8 bytes per byte received, which includes the
first merge of the bulk load and is inflated by the small streams. No run reached 300 records per second (92 to 222),
since the benchmark waits for two fsyncs per record and does not pipeline.

In a real cluster (`livejoin bench --scale 0.01 --history-scale 0.1`, load average about 40), the cost is per record and
not per part: at 300 records per second with about two commits each, the leader used 0.25 cores, two thirds of it in
system calls. It made 1.7 journal writes per record, of 1.7 ms each, and `fdatasync` was 29% of its samples, a third of
that for the inode, whose size every append changes.

## Not tried

- An append-only memtable, grouped by stream in the flush job, which would remove the event loop's largest cache miss.

Recycled journal files and skipping the first merge after a bulk load were built later: see [write-path.md](write-path.md).

## Records across a restart

A restarted server had only the 2 MiB of records in its checkpoint, and those of its journal. In a rolling restart at peak a
lagging standby therefore reloaded all rows, and [commits stopped for 43 s](peak-load.md).

| Option | Outcome |
| --- | --- |
| All 64 MiB in the checkpoint | Not built: it is rewritten about once per second at peak. |
| Keep the old journal files | Not built: about 1.8 GB for 50 s, all read at start, and no file could be recycled. |
| Copy the records from a peer at start | Not built: it needs a new message, and fails if all servers restart. |
| The reader asks the other servers | Built, for servers rebuilt from a snapshot. Alone it fails once all have restarted. |
| Each flush writes its applied entries to a file | Built. An estimated 1.3 MB/s at peak, and the checkpoint's format is unchanged. |

**The wrong guess was that a resumed feed would be enough.** It was in the simulation. With real processes at 60,000 commits/s, a
standby that was paused for 10 s resumed and then never caught up. Retrying its 400,000 missing parts took about as long as the
retry interval, so every poll retried all of them, and only 256 KiB per link were read between polls. A poll now retries at most
1,024 parts, and a standby delays retries by 10 s while more than 1,024 fetches are unanswered. The two were not measured apart.

In each run the standby was paused for 10 s while all three log servers restarted. The 32-vCPU machine had a load average of 33 to 90.

| Commits/s | Code | Runs | Fetch attempts | Outcome |
| ---: | --- | ---: | ---: | --- |
| 30,000 | Before | 1 | 7.0M | The feed resumed, but the backlog still grew after 22 s |
| 30,000 | Record files, bounded retries | 1 | 0.17M | Current after 6.8 s, with no load |
| 60,000 | Record files only | 2 | 11M in 36 s | 21,000 parts received in 36 s; the second run was alike |
| 60,000 | Record files, bounded retries; load average 33 | 1 | 0.79M | Current after 14.1 s, with no load |
| 60,000 | The same; load average near 90 | 2 | 0.57M, 0.47M | Still 1 s behind after 32 s and 25 s. The second run reloaded 25 streams at the limit of pending bytes |

A third run of the last kind ended before it could be measured, since one restart took 19 s. The guess is that the standby lacked
CPU in those three. Neither an idle machine nor the full peak has been measured.
