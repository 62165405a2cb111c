# What a read of stored rows costs

## Problem

At full size, engines read 106 GB from their stores to send 2.7 GB of first results. On one machine, the threads that read took 34% of the
engines' CPU time while tabs opened. Each small key decompressed an LZ4 block of 16 KiB, from a file that was opened for it, on another thread. A sixth of
those threads' time zeroed pages, which the allocator had returned after the previous job. The aim was a quarter of the cost.

**Every figure here is from a shared machine with a load of 30 to 200 on 32 cores, except those at full size.** None was repeated on an idle one.

## The limit

| Query | Share of the views | Keys | Rows | Bytes of whole rows |
| --- | ---: | ---: | ---: | ---: |
| `board` | 10% | 81, and users | 80 issues, 240 comments | 58 kB |
| `status_counts` | 10% | 1 | 200 issues | 26 kB |
| `issue_detail` | 33% | 2, and users | 1 issue, about 8 comments | 2 kB |
| `my_issues` | 23% | 1 | 11 issues | 1.5 kB |
| `inbox` | 23% | 29, and users | 28 issues, 84 comments | 20 kB |

That is about 16 keys, 80 rows and 14 kB per view, from the workload's averages. Five system calls, 16 seeks, and copying and verifying those bytes are an estimated 11 µs.

## The design

- A leaf has 1.4 to 4 KiB, and ends with a key where it can. Its parent has a Bloom filter of 64 bits, which also tells whether a key continues in the next leaf.
- Only inner blocks are cached. A leaf is read through an open descriptor and parsed in place. One system call reads the leaves of neighboring keys.
- The engine's thread reads whatever the page cache has, in bounded slices. Other threads get only the misses and the long reads.
- Bottom layers compress each row by itself with FSST, with one symbol table per file. A leaf that would not shrink stays as it is.
- Files of format 2 stay readable, so an upgrade loads nothing again. A rollback does.

## Result

`bench --scale 0.02 --engines 2 --no-commits --seed 4242`, three alternating pairs of the same commit without and with only these changes. CPU times are those of the
threads, from the first read until all views are open, in µs per view or standby.

| | Before | After |
| --- | --- | --- |
| The engine's thread and the threads that read | 227, 234, 273 | 179, 161, 176 |
| Of that, in the store | About 116: the mean, less the 129 that remain outside the store afterwards | 44, 41, 44, by a timer around the reads |
| Bytes read, with those of merges | 37 kB | 17 kB |
| Merges of the load, in CPU seconds | 11.2, 11.8, 12.5 | 14.9, 12.6, 16.4 |
| Disk | 1,405 MB | 1,410 MB |
| Resident memory | 1,195 to 1,232 MB | 1,061 to 1,119 MB |

**That is a factor of 2.7, not 4.** The engine's thread itself has 10 to 25% more work, and it limits a restart at full size. With `--scale 0.003 --history-scale 10`, one pair took
1,303 and 825 µs, of which about 690 and 214 in the store.

## What each part gains

One run each with one part changed, before FSST. The figure is the time in the store over the rest of the engine's thread, which cancels most of the noise.

| Variant | Ratio | System calls; kB per view |
| --- | ---: | --- |
| All parts, uncompressed | 0.246, 0.244 | 4.9; 27 |
| No open descriptors | 0.274 | 4.9; 27 |
| No filters | 0.265 | 5.5; 36 |
| One system call per leaf | 0.262 | 10.4; 25 |
| Leaves of half the size | 0.257 | 5.1; 24 |
| 2 MiB of inner blocks instead of 64. The default stays at 16 | 0.255 | 5.1; 28 |
| FSST | 0.293 | 4.2; 20 |

With all reads on other threads, these took 46 µs per view, and the engine's thread 189 instead of 184 to 198. So a hand-off costs it about as much as the read.

## Compression, and a wrong guess

| Blocks | Size | Decoding |
| --- | ---: | --- |
| LZ4, 16 KiB | 0.69 | 70 to 110 ns for every row of the block |
| LZ4, 2 KiB | 0.84 | The same |
| FSST per row | 0.56 | 85 to 130 ns for each row that is visited |

The first version had no compression, since FSST made reads 20% dearer and doubled the CPU time of a load. That assumed a page cache with room for 1.5 times the bytes.
At full size it held only 70% of the bases, and the threads that read took 30% of a machine, mostly in the kernel. Machines without such reads needed a fifth less. So FSST is on. Its effect
at full size was not measured here.

An independent model that tested upgrades found that JSON documents took 4.6 times the disk of `540a432` without compression. With FSST they take 1.73 times, and prose 0.90 times.
LZ4 finds repetitions of any length, and FSST only of eight bytes.

## The growth of the disk

At scale 0.005, the files grew for 8 minutes to 1.75 times their size, and then stayed there for 5 more, both with LZ4 and without compression. That is the time for which changes wait for their merge,
plus that for which replaced layers stay for resumes. It is no leak.

## Tests that changed

Leaves are no longer cached, so three tests in `costs.rs` count other units. Eighty neighboring requests may read 128 KiB, and one poll 256 KiB, which are the earlier 8 and 16 blocks of 16 KiB.
A poll may answer more reads, since each costs less. A read without a job now needs the page cache, so on a file system that refuses `RWF_NOWAIT`, every read takes a job.

## What stands in the way

- The profile is flat. Before FSST, a quarter was the kernel's copy from cold memory, a sixth the searches of inner blocks, and a tenth the copy into the response.
- A count and an inbox decode the bodies of all their comments. Narrow runs, or wide values stored apart, would save about half of the bytes. They were not built.
- Mappings were not built either. A fault would block the engine's thread, a disk error would be a signal, and mapped pages count as resident memory.
- With a cold page cache, each scattered leaf is a request to the disk. The threads that read then took 113 µs per view instead of 187, in one pair without compression.
