# The writer's row store

## Problem

The primary holds 160M rows (37 GB) on a machine with 32 GiB. It looks up about four keys per commit on one thread, must
never pause for a rehash, and must drop and reload single streams after a rewind.

## Options

A scratch program inserted comment rows with the load generator's text (190 bytes encoded, 10,000 partitions) and then
updated random rows among the first 5%. The machine was shared and busy, and its load differed between runs, so times
compare only roughly. Memory is per row.

| Layout | Rows | Resident | Lookup and insert | Lookup and update | Slowest 1,000 inserts |
| --- | --- | --- | --- | --- | --- |
| `HashMap<Vec<u8>, Box<[u8]>>` (insert only) | 20M | 288 B | 1.9 µs | | 8.4 s |
| Log-structured 8 KiB pages, every row compressed, sharded `hashbrown` index | 20M | 136 B | 2.6 µs | 7.2 µs | 36 ms |
| Slotted pages, updated rows uncompressed | 5M | 153 B | 3.6 µs | 2.8 µs | 26 ms |
| Slotted pages, own index | 10M | 149 B | 1.9 µs | 2.0 µs | 39 ms |

The hash map needs 46 GB for 160M such rows, and its rehash stops the primary for many leases.

The log-structured layout was smallest, but 180,000 updates/s at 7.2 µs are more than one core. Two guesses were wrong.
FSST was expected to take about 0.3 µs per row and took 1.9 µs. And compacting a page at 25% garbage moves three rows per
update, each with a cache miss in the index, which took 2.7 µs.

## Decision

- **Slotted pages** of 32 rows of one stream. A row keeps its slot, so an update or a compaction never writes the index.
  Buffers have varying sizes, which costs about 10% in allocator rounding.
- **FSST per row**, trained on each table's first 256 KiB. The threads that parse requests compress inserted rows; updated
  rows stay uncompressed. These two changes were measured only together (7.2 µs to 2.8 µs).
- **An index without keys**: 8 bytes per bucket, in 1,024 shards that grow separately.
- **Group prefetching.** The write path's profile was dominated by dependent cache misses. Loading buckets, page headers and
  rows for 16 transactions at a time needs computable bucket addresses, hence linear probing instead of `hashbrown`.
  Together with overwriting equal-sized rows in place and an array instead of a map of partitions, in alternating runs of
  `cargo bench -p livejoin-primary --bench throughput`: 15.7 and 13.4 µs per commit before, 9.9 and 10.0 µs after; 2.8 and
  3.0 µs per loaded row before, 1.7 and 1.8 µs after.

The slotted pages were later replaced: under the peak workload, copying them and allocating their buffers were chains of
cache misses. A page now holds only 32-bit addresses into slabs of equal-sized blocks. See [write-path.md](write-path.md).

## Loading after a cold start

After a cold start at a quarter of peak, the first commit came after 44 s. To reproduce the load, one primary on 4 cores
read 17M rows in 10,000 partitions, after 1.5M commits, from three idle log servers. Its serial thread spent 40% in FSST,
12% in parsing and 6% in zeroing new pages. FSST was also half of all threads' time, and page zeroing a fifth. Index growth
was a wrong guess: all index inserts took 4% of the serial thread.

1. **Compression.** The serial thread compressed a batch again whenever a worker had not finished it, and compressed all
   streams below 8 KiB alone. Now it takes unstarted batches first, workers take small streams too, and a batch uses
   `compress_bulk_into`, which interleaves four rows with the same output. These three were measured only together.
2. **The window.** A group of 64 streams takes two round trips, however small they are. A replica now loads 512 streams at
   once instead of 128. Engines keep 128, because their urgent loads queue with the others.

Runs alternated, at a load average of 30 to 80 on 32 vCPUs, so CPU times compare better than the time until ready. A proxy
added the round trip. Resident memory was 2.5 to 2.6 GiB in every run.

| Version | Round trip | Until ready (s) | CPU, all threads (s) | CPU, serial thread (s) |
| --- | --- | --- | --- | --- |
| Before | 0 | 34.1, 31.5, 28.5 | 51, 52, 53 | 20, 22, 21 |
| Compression | 0 | 30.7, 20.0, 16.6 | 36, 30, 37 | 16, 14, 15 |
| Before | 6 ms | 34.8 | 63 | 24 |
| Compression | 6 ms | 31.2, 19.6, 20.4, 21.6 | 47, 42, 45, 43 | 18, 15, 16, 16 |
| Compression and window | 6 ms | 22.2, 15.4, 16.5, 28.0 | 45, 43, 45, 44 | 17, 15, 15, 17 |

Not tried: parsing each message once instead of twice (5% of the serial thread), and loading the system table last.

## Limits

- Full scale has not been run. Extrapolated, the rows take about 25 GiB and 5.5 minutes of idempotency keys at 60,000/s
  about 1 GiB. Updated rows add to that, so 32 GiB is tight.
- A standby or a restarting primary spends about 0.9 µs per row on its serial thread: extrapolated, 2.4 minutes for 160M rows.
- A slab returns its memory only when all of its blocks are free, and a free block serves only its own size class.
- The symbol table is never retrained. If a table's text changes character, compression gets worse; a row that would grow
  is stored as it is.
- The simulated primary keeps every page in memory. A PostgreSQL source keeps them [on disk](source-store.md).

## Idempotency keys

Keys are rows of the system table, by 128-bit hash. Spreading them over streams by hash would add up to one part per commit
to each record, and a single stream would hold 20M rows. Instead the keys of two seconds share one of 256 streams, and each
commit deletes up to two keys of an expired stream, so a record names about two streams more. Age is monotonic time since
the last write to the stream or since activation. A clock jump cannot expire a key early; the price is that failovers
more frequent than the retention postpone expiry.
