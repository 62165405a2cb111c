# What an engine's memory and time consist of

**Problem.** With standby views, an engine needs less than half of its memory and time per view. This entry has the profiles only: no change is built yet.

**Method.** `livejoin bench --scale 0.05 --engines 2 --gateways 2 --history-scale 0`, on `d7b50c6` at optimization level 3 without LTO. The build used the system
allocator, with jemalloc preloaded for its heap profiler (`prof:true,lg_prof_sample:17`). Some fixes that this workload does not reach were disabled.
Each figure is one run on three cores of a shared machine.

## Memory

One engine had 616 MiB of live allocations near the end of 20 s of load, which is before its history is full.

| Allocation | MiB |
| --- | ---: |
| Rows that were read from bases | 132 |
| Decoded blocks, although the cache's limit is 64 MiB. The sample counts jemalloc's size classes | 83 |
| Parts from the log, down from 162 earlier. Probably the bulk load's changes to passive inputs, which wait 75 s for a merge | 61 |
| Left rows and keys of delta joins | 56 |
| Rows from changes | 50 |
| Slots and indexes of the rows from bases | 34 |
| Result rows | 32 |
| Filled keys, at 33 bytes per table entry | 27 |
| History, slots and indexes of changes | 23 |
| Pages of the row allocator on the store's threads, for the temporary row of `StoredIndex::compute_entry` | 16 |
| Changed keys | 16 |

A log server had 58 MiB live, of which 44 were applied records. The three peaked at 604 MiB together, and at 848 MiB with `0a24ba4`, which never returns
freed memory. That run had three engines and three gateways, so the two are not a controlled comparison.

## Time

While tabs open, a third of the engines' samples are in the kernel. jemalloc used no huge pages here, so that share may be lower with mimalloc.
Under steady load it is 15%, and no function of the engine exceeds 2.3%.

## Next steps, all unmeasured

1. Merge a passive input's large records at once, and let `compute_entry` reuse one buffer: up to 77 MiB per engine.
2. Keep a decoded block within 16 KiB. It ends with the entry that exceeds that size, so it takes the next size class.
3. Store the flag of a filled key inside its hash, which halves an entry.
4. Compare mimalloc's purge sizes, and a build with `MI_ENABLE_LARGE_PAGES=0`. Let log servers purge after a long delay.
5. Keep only the key and filter columns of rows that are merely counted: an estimated 3.5 GB at peak, for a second read of each key that a view then shows.
   Such a row must be invisible to every other reader, also as the old row of an update. Otherwise a search could select it by a column that only appears NULL,
   and an index from a later deploy could sort it into a filled range.
