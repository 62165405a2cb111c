# The PostgreSQL source's rows on disk

The pages and the cache of blocks below have since been [replaced by a log](source-pipeline.md).

## Problem

Each source, active or standby, held every replicated row in memory: about 140 bytes for a row of 110. It needs the rows because PostgreSQL
omits unchanged TOAST values and the old partition column, and because routings follow parents and children. The goal was 512 MiB at 50M
rows in one table, and at most 1.5 GiB.

The source reads a key before each write, and one read decides the next: a row, its parent, the children of a moved parent. Most inserted keys
are absent. Nothing needs an order, an old version or durability, since the log has all of it.

## Options

| Option | Outcome |
| --- | --- |
| The engines' store | Not built (reasoning). Its reads are asynchronous and see a base that is older than the history, so each dependent read of a commit would suspend it, and a second structure would have to hold the changes since. [Its costs](../docs/benchmarks/components.md#an-engines-store) are no lower than those below |
| Only the rows on disk, with the indexes in memory | Not built (arithmetic). Index and addresses take 17 bytes per row, and each child index 12: 1.4 GiB with one routing |
| A memory-mapped file | Not built. A full disk is a `SIGBUS`, corruption is a wrong row, and the simulation cannot run it |
| An embedded LSM tree (`fjall` 3.1, default settings) | Measured. It stalls for up to 0.7 s with ascending keys, and a load of random keys, such as UUIDs, costs 20 times as much. It would also need a second entry per row to list a stream, and could not run in the simulation |
| The existing pages, as blocks of one file | Chosen |

`cargo run --release -p livejoin-experiment-source-store -- disk --row-count 5000000` reads and then writes rows of 150 bytes. The figures are
the CPU time of the writing thread in µs per row, from two runs each (one for `fjall` with random keys), on a 32-core virtual machine at a load
average of 50 to 100. *Cold* starts with an empty page cache. *Skewed* chooses rows by a logarithmic distribution of their age.

| Store | Load | Uniform updates | Skewed updates | Cold updates | Slowest 1,000 (ms) | Disk per row | Peak memory |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| In memory | 0.4, 0.6 | 0.6, 0.8 | 0.5, 0.7 | | 32, 62 | | 475 MiB |
| Blocks | 1.7, 1.8 | 15, 16 | 6.4, 7.3 | 24, 33 | 150, 157 | 69 B | 222 MiB |
| Blocks, random keys | 1.6, 1.7 | 17, 17 | 6.8, 8.4 | 34, 36 | 165, 169 | 69 B | 211 MiB |
| `fjall` | 1.4, 1.4 | 14, 16 | 12, 16 | 133, 146 | 695, 716 | 227 B | 334 MiB |
| `fjall`, random keys | 38 | 102 | 43 | 440 | 1,776 | 151 B | 337 MiB |

## Decision

A row keeps its slot in a page of 32, so row ids, the undo log and the router are the same for both media.

- **A page is a block**, with a checksum that only memory holds. A changed block stays in memory until a worker has written it to a free range.
  Size classes would waste the file, since all leaves of an index grow through them together, so free ranges are joined.
- **One structure indexes keys and parents:** an ordered set of a hash and a row id. A leaf of up to 1,024 is rewritten once 64 changes have
  collected in memory, and a Bloom filter answers for absent keys. A parent with millions of children just spans leaves.
- **Reads block the state machine.** So every step that reads is bounded by time: a batch is suspended after 20 ms, also within a commit or
  a spill, and copies adapt their size. One update of 49,000 scattered rows took 3 s of CPU, which in one step would be three leases.
- **A failed read ends the process.** The commit that needs the row is half applied, and every other block is suspect too.
- **A slow or full disk** stops the input once three quarters of the cache are unwritten, and an active source then offers its role.

## What each change gained

| Change | Gain |
| --- | --- |
| `posix_fadvise` for the leaves, then the pages, of 64 keys | Cold updates: 104 and 191 µs of wall time before, 47 and 93 after. Warm uniform updates cost 1 to 2 µs more |
| Prefetching the filters and pending changes of 64 keys | Loads of 10M rows: 2.1 and 2.3 µs before, 1.7 and 2.0 after |
| Interpolation search in a leaf | None that we could measure, although the binary search led the profile. Removed |
| Copying parents before their children | Not measured alone. Otherwise each child is read again when its parent arrives |

We expected the `open` and `close` around each read to dominate, and the kernel's share of a warm read was the smaller one. The profile is
mostly cache misses: in the tree of leaves, the filter and the blocks.

The first run with 50M rows found a fault that memory had hidden. One second of silence made the standby leave its log server, which
restarted the load of its one large stream. On a busy machine that happened about once a minute, so the load never ended. The timeout now
grows with the time that a load has taken.

## Result

With 50M rows and a routing, the active source peaked at 491 MiB and the standby at 546. Updates that are spread over a table beyond the cache
cost the active source 1.7 times the CPU, and doubled its p99 latency; at a load average of 100, p99 was 124 to 586 ms instead of 24 to 52.
[The benchmark](superseded-figures.md#the-sources-memory) has the figures.

## The simulated primary stays in memory

It has about 17 µs for each of 60,000 commits per second, and looks up about four keys in each. One skewed update on disk takes 7 µs
instead of 0.6, and a uniform one 15, before any wait for the disk. So it would miss its rate. This follows from the table above; the
primary itself was not run on disk.

## Limits

- A source deletes its file when it starts, and loads all rows again.
- The keys of a staged transaction stay in memory, with about 10 bytes each, and as many for each routing.
- The router's reads of parents and children are not prefetched, so on a cold disk they wait one by one.
- A staged update of a routed table costs 66 µs per row at 50M rows. It reads each row and its parent several times, far apart.
- An update rewrites its page, so scattered updates write about 30 times their size.
