# The PostgreSQL source as a pipeline

## Problem

On 6M to 9M rows the source took 9,000 to 41,000 commits/s of the peak's 60,000. One thread parsed, converted, read and routed, and the session read
nothing meanwhile. A change read and rewrote a page of 32 rows, and each read opened the file. A third of the time located rows: in the tree of leaves,
in a leaf of 8 KiB, and in the page.

**Roofline.** A walsender needs about 13 µs for a commit of three rows, so the commit stage must stay below that. Such a commit of the normalized schema
with uniform keys makes about five lookups of two reads each. On our shared virtual machine, a dependent cache miss took 400 ns under load, and a `pread`
from the page cache 1.3 to 1.9 µs. So the limit is the number of *dependent* misses, not that of system calls.

## Design

| Stage | Thread | Work |
| --- | --- | --- |
| Receive and convert | `postgres` | Reads the socket in bursts, decodes, and encodes keys and rows, for the next batch |
| Read | `row-read`, 3 to 11 threads and the state machine's | For 1,024 events at once: index chunks, old rows, parents and referrers. It decompresses those, and compresses inserted rows |
| Commit | The state machine | Applies and routes in order, from the caches |
| Write | `row-write` | Appends segments and leaves |

Both earlier stages are speculative, so neither can change a result. A converted change names its converter, and is converted again if a Relation message or a
mapping has replaced that. A prefetch only fills caches. The simulation runs the same stages on one thread, with converters that are one batch old.

**The row file is a log.** A change appends one record, and memory has a 6-byte address per row. Segments that are more than half garbage are copied. An index
leaf is read in chunks of 512 bytes, and index changes reach their leaves 32 at a time. There is no cache of clean blocks: the kernel has one.

**The socket.** The walsender flushes each message. While the receive window is closed, that is only an append to its send buffer. This is its CPU time per
commit for a reader that discards a backlog of 100,000 commits, on a shared machine, in two or three runs each:

| Reader | µs per commit |
| --- | --- |
| Without pauses | 27, 33 |
| Pauses of 3 ms, the kernel's buffer size | 18, 18, 35 |
| Pauses of 10 ms, the kernel's buffer size | 19, 28, 28 |
| Pauses of 3 ms, `SO_RCVBUF` of 32 KiB | 26, 32, 33 |
| Pauses of 10 ms, `SO_RCVBUF` of 32 KiB | 17, 18, 18 |

So a stream above 8 MB/s gets pauses of 10 ms, which adds about 4 ms to its latency. A burst ends only at
a message that was not queued, so that a distant server is not limited to one window per pause. A buffer of 8 KiB stalled the connection, since it is below the
segment size of loopback.

The small buffer is only for loopback. We first sized it by the round trip of the connect. Across a veth pair, the kernel then dropped segments, and five drains of 15 MiB took
0.3, 0.3, 2.0, 36 and 36 s at an MTU of 1,500. With the kernel's own size, six took 0.22 to 0.36 s.

## What lost

| Option | Outcome |
| --- | --- |
| Interpolation search in a leaf, and a cache of lookups (`experiments/source-lookups.patch`) | No gain outside the noise: 54 to 68 µs per commit before, 45 to 73 after |
| Workers that run the router's ordinary lookups, into caches with a lock per slot | 115 µs per commit, on a `tmpfs`, against 81 for the present design on a disk, in one run each at a similar load. The commit stage missed every line that a worker had written, and freed what another thread had allocated |
| A routing table in memory | Not built. It costs 4 bytes per parent and route, and must follow loads, undos and stages. Batched reads take the same lookups off the commit stage |
| Addresses in the file too | Not built. It saves 6 bytes per row, and costs a third read per lookup |
| Converted rows as vectors | A free on another thread is a cache miss for both. They now share chunks of 64 KiB |

## Costs

- Memory per row rises from about 4 bytes to 10, and the file can reach twice the size of its rows.
- A backfill reads row by row instead of page by page. On a cold disk, eight reads run at once instead of 64.

## Independent test

Another model ran two sources with caches from 16 KiB to 128 MiB on 240,000 rows, with parent and fan-out routings, for two runs of 70 s. One had a round trip of 40 ms to PostgreSQL.
The writes included TOAST values, key changes, moves, DDL within transactions, and large transactions with rollbacks and savepoints. Sources were killed and paused, and the walsender was terminated.
None of 8,400 answers showed half a transaction, and 240 final results equaled PostgreSQL's. It did not test a full or corrupt disk, or the slicing of large transactions, which came later.

## The commit stage

The first version showed no gain: a `drain_ratio` of 1.5, on four busy cores that also ran PostgreSQL. **That was the wrong place to measure.** One binary's commit stage took 27 to 46 µs per commit there,
depending on the other load. Its profile was flat, and mostly cache misses. These are the changes, with the share of the commit stage that each addressed:

| Change | Share before |
| --- | --- |
| The readers follow an index entry to its row and decompress it, in one task. The cache is read in place | 3% decompression, about 3% copies |
| The readers compress inserted rows. The symbol tables never stayed in the committing core's cache | 4% |
| A leaf's pending changes are unsorted, and merged in runs | 7% |
| A group's runs are sorted as integers, and gathered with a prefetch | 5% |
| Readers sleep between tasks, and the caller waits only for those that have started. Rayon's yielded in a loop | Their CPU time fell from 25 to 31 µs per commit to 9 to 14 |
| One reader per further core, since the caller waits for a preempted one | Not measured alone |

Apart from the readers' CPU time, no change was measurable by itself in that noise, and neither were windows of 512, 1,024 and 2,048 events. The first version never ran on an idle machine, so the gain
below belongs to the whole pipeline.

| Option | Why not |
| --- | --- |
| Store streamed inserts uncompressed | It saves the same 4%, and up to doubles the file |
| Compress a segment when it is sealed | Not built. It would compress updated rows too, which by our estimate cancels most of the gain |
| Read ahead while the previous window commits | Not built. The store would have to defer its writes for a window. By our estimate it saves 3 µs, and parallel writes 2 more |

## Results

`measure_postgres_path.py`, on an idle 32-core machine with PostgreSQL 15, in three alternating runs of release builds. All sampled results of `5293dd5` were right; the release ran only the first two stages.

| | `0a24ba4` | `5293dd5` | Required |
| --- | --- | --- | --- |
| Commits/s from a backlog | 13,600, 20,300, 15,000 | 44,900, 56,800, 40,500 | |
| `pg_recvlogical` | 14,200, 21,000, 16,800 | 21,300, 16,500, 19,900 | |
| `drain_ratio` | 1.04, 1.04, 1.13 | 0.47, 0.29, 0.49 | 0.6 |
| `copy_ratio` | 10.4, 11.1, 10.4 | 2.5, 2.3, 2.7 | 4 |
| `update_delay_ratio` | | 0.70, 0.24, 0.18 | 1.5 |

The ratio depends on the machine: `pg_recvlogical` reached 31,000 to 41,000 commits/s on four shared cores. In the slowest run, the commit stage was 99% busy, and the walsender 82 to 98%.

**The rates of the peak are missed.** These are single runs of `livejoin bench --backlog` at `02de1ea`, which lacks the readers' compression and their new pool, on three machines of 8 cores with a round trip of 4 ms:

| Schema | Rows | Commits/s | Required | Limit |
| --- | --- | --- | --- | --- |
| boards | 10.2M | 26,300 (`0a24ba4`: 16,400) | 60,000 | The walsender, with half of its time in the kernel |
| normalized | 5.7M | 17,100 | 50,000 | The source; the walsender was 37% busy |

At `--scale 0.3 --history-scale 0`, the benchmark passed once with the default schema on the idle machine: 17,986 commits/s, and a delivery p99 of 161 ms. With the normalized one, the bulk load took 204 s instead of 52,
and the run was ended before its window.

**Memory.** With 50M narrow rows (`measure_source.py --commit-rate 3000`, one run on a shared machine), the active source peaked at 973 MiB during the first copy, and then at 769 to 910. The standby peaked at 778.
[The earlier store](source-store.md) had 491 and 546.

## Next steps

1. Over a network the receive window never closed, so the walsender sent a packet per message. [walsender-queue.md](walsender-queue.md) solves that.
2. The normalized schema's commit stage took 44 µs per commit on shared cores, and no function has over 8% of it. About a third is lookups in the store, and a tenth allocation. The readers could compute a key's partitions instead of
   fetching its rows, into the cache of `References`, which deltas already keep current. They prefetch only a route's first hops today.
