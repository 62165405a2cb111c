# One lookup per changed key

## Problem

At three times the peak, commits waited 3 s, with the simulated primary's event loop 85 to 90% busy. The goal was half its CPU time per commit. **That is missed: it fell by 12%.**
The same code limits the PostgreSQL source with the normalized schema.

## Where the time went

These are shares of the event loop at 89,000 commits/s and 5.2 µs per commit, on a shared machine. JSON, row encoding and compression already ran on other threads.

| Work | Share |
| --- | ---: |
| Applying the rows: the store, the undo log and the group | 24% |
| Validating them, and computing updated rows | 20% |
| Prefetching | 17% |
| Sorting and checksumming a record's parts, encoding and sending them | 15% |
| The idempotency key | 11% |
| Polls, wake-ups and the queue | 13% |

The 45 hottest instructions, nearly all loads and prefetches, had a quarter of the samples. Copies had 11%, and no other function more than 5%.

**Roofline, by count.** A commit touches about 80 cache lines that are not in the core's cache: 25 of the prepared transaction, 40 of the store and 12 of the undo log. At 13 to 20 ns each if they overlap, that is 1.0 to 1.6 µs.
Four copies of its 600 bytes and its share of a send bring that to about 2 µs. So half of the former 5 µs is within a quarter of the limit of one thread.

## Changes

- Validation, the router, the undo log and the store each looked a key up. They now share one `KeyLookup`. `RowReplacement` is the one place that turns a new row into a delete and a put, for transactions, idempotency keys and the source.
- A row is read in place, or decompressed to the stack. Each read on disk used to take the caches' lock three times, and allocate a copy. The router keeps only the next hop's key of a row, without an allocation.
- An update copies runs of unchanged values from the store, instead of the row twice and then each value.
- The thread that parses a transaction finds out whether its keys are distinct, so that the event loop needs no index of them.

They were measured together, since a single one is below the noise of a shared machine. These are three alternating runs of release builds on a 32-core machine, on which three of these scenarios ran at once, on disjoint cores.

| Figure | Before | After |
| --- | --- | --- |
| Primary at 180,000 commits/s: µs per commit | 4.91, 4.97, 5.02 | 4.41, 4.36, 4.36 |
| Its acknowledgement p99, ms | 74, 39, 92 | 19, 20, 22 |
| Primary, normalized schema, saturated: µs per commit | 22.2, 21.3, 23.3 | 20.6, 17.7, 19.6 |
| Source, boards: µs per commit | 14.1, 11.6, 13.1 | 9.9, 9.5, 9.3 |
| Source, normalized: µs per commit | 33.8, 31.1, 40.8 | 25.8, 26.4, 26.3 |

The source's rows include the effect of [the standing queue](walsender-queue.md), which also takes load off its cores, and they have its command. The primary's is:

```sh
scripts/measure_write_path.py target/release/livejoin --duration 9 --scale 0.15 --history-scale 0 --partition-count 10000 --tab-share 0.001 \
  --commit-rate-factor 20 --engines 2 --gateways 1 --worker-count 6 --seed 78
```

With `--schema normalized --scale 0.05`, neither build holds the offered 60,000 commits/s: they reached 43,000 to 47,000, and 48,000 to 56,000.

**Cost.** The limit of 1 GiB on a transaction's touched rows no longer counts a second, uncompressed copy of each updated row, since none is made.

## Wrong guess

Repeated lookups and their copies had about a quarter of the samples. Much of that was the first access to a line, which moved to the one lookup that is left.

## What stands in the way

None of these was built.

| Option | Estimate |
| --- | --- |
| Seal and send on another thread | 15%. Link threads already take half of that with more than three log servers. The rest needs a job interface in the state machine, and adds a wake-up to every acknowledgement |
| Validate a batch ahead on other threads | 20%, less the check for conflicts. The event loop must still load every line that it writes |
| Execute each table's rows of a batch on a thread of its own, and repeat the batch serially after a rejection | About half, for the boards only: the router reads several tables as of each commit |

With the normalized schema, the source spends 31% of its time in the router, 18% on writes and 12% on prefetching. A backfill that the load had left took another 10 to 21%. No function has more than 6%.

## The primary's memory

At full size each primary grew by 2.8 GiB in 13 minutes. One primary ran that long at 15,000 commits/s with 3M rows (`--scale 0.05 --history-scale 0.2 --commit-rate-factor 5`), and its row store grew by 424 MB:

| Time | Growth per commit | Cause |
| --- | --- | --- |
| The first 330 s | 57 bytes | Idempotency keys. They then expire, and their count stays at 5.0M. At the peak that is 1.1 GB |
| Throughout | 5 bytes | Probably first updates: an updated row is stored uncompressed, and its former block is rarely reused. That ends once every row has been updated |
| From position 2^23 on | 37 bytes more | [A size class that was never released](bugs/Q-pinned-slabs.md), which is fixed |

The undo log adds 128 MiB, and the allocator never purges. These causes give about 2 GB of the 2.8 GiB. The rest may be first updates, which are more frequent with 54 times the rows. That was not measured.
