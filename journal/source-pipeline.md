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
| Read | `row-read`, 7 threads and the state machine's | For 2,048 events at once: index chunks, old rows, parents and referrers |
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

## What is measured

No run on an idle machine exists, so **no gain in commits per second is established**, and neither is the memory at 50M rows. On four cores at a load average of 70, one drain
of `measure_postgres_path.py` took 81 µs of CPU time per commit, 49 of them on the commit stage, which also takes a share of the reads. The earlier design took 54 to 76 µs in all, at other
loads. The ratios of that script on an idle machine come first.

One whole run of that script with [footprints](large-transaction-footprints.md), on four cores that also ran PostgreSQL, at a load average of 33, had right results. It drained 18,900 commits/s: a `drain_ratio` of 1.5,
which **misses 0.6** and is no better than the 1.0 to 1.5 of the earlier design there. Its `update_delay_ratio` was 0.22 (0.97 s against 4.5 s).

An independent model ran two histories against it, with caches of 16 KiB, TOAST values, key changes, DDL, large transactions, kills, pauses and a round trip of 40 ms. It found no fault.

## Next steps

1. The commit stage still missed the cache on slots that it had prefetched 2,048 events earlier. Try 512 events, or a second prefetch for every 64.
2. Compress inserted rows on the session's thread (2 µs per commit under load), and pass a found row from the buffer to the router and the write. A key is still looked up four times, from the cache.
