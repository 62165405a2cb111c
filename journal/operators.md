# Operators and arrangements

## Problem

A million views share 160 million rows, and a commit must cost what it changes. Each query and partition needs its own
frontier, a run-time error must end only the views that it affects, and one large transaction or first result must not
delay other partitions. The budgets were about 1 µs per three-row commit, tens of µs to hydrate a board of 80 rows, and
45 GiB per replica. Current figures are in [docs/benchmarks/operators.md](../docs/benchmarks/operators.md).

## Design choices

These were settled by reasoning, and the alternatives were not built. Joins were built both ways later: see
[the second version](#the-second-version).

| Question | Choice | Alternative, and why not |
| --- | --- | --- |
| Parameters and subqueries | A join is an apply. Its right side keeps state per demanded binding, shared by all views. | Decorrelating needs a reverse index per join column on base tables, and keeps counts for issues that nobody views. |
| Intermediate rows | Tuples of 8-byte references to immutable rows. | Copies would store each 200-byte comment of an inbox three more times. |
| Order of work | Sweeps over per-operator queues in topological order, at most 1,024 items per step. | Recursive push and fetch cannot yield in the middle of a first result. |
| Transient errors | Errors are counted with weights, and read only at the end of a record. | Evaluating top-down avoids transient rows, but leaves half-updated state after a real error. |
| Old versions | Indexes hold the newest rows. An old read undoes later updates, which are indexed by key only on demand. | Version chains in the indexes make every current lookup skip history. |
| Row identity | A keyed 64-bit hash, derived from primary keys, group keys and branch numbers. | Identity columns would widen every tuple. |
| Window and result | Separate counted B-trees. | Fusing them saves one search per change, but the result could not be read while a record is suspended. |
| Views that differ in a range | Intervals in two ordered sets, grouped by their smallest aligned block. | An augmented interval tree needs a hand-written balanced tree. |
| Compaction | Unconditional. A plan that needs discarded history is invalidated. | Read holds let one stalled plan exceed the budget. |

Row ids are compared without their source values. Two rows of one binding collide with probability 2^-64, which is
about 3 × 10^-8 for a binding with a million rows. Lookup keys are always compared in full.

## The first version

All runs shared a 32-vCPU machine with a load average of 35 to 90 (lower for the final figures), and one 32 MiB L3
cache. Times are thread CPU time, which excludes waiting for a core but not contention for caches. Differences below
about 20% are noise.

**Wrong guess: 1 µs per commit.** The estimate counted instructions and a few cache misses. The first version took 9 µs
with 100 projects and 17 to 23 µs with 3,000. Sampling by source line put nearly all hot samples on loads: the binary
search of the sorted rows (11% of all samples), hash table probes, and row headers. About half of the benchmark's issue
updates open or close the issue, which creates or removes a binding with its scan and count. That is the price of
evaluating on demand.

Each row adds one change to the row above. The first four ran at the same time, and the last ran beside its parent.
Figures are thousands of commits per second, one per seed.

| Change | 100 projects, 100 commits per record | 3,000 projects, 1,000 commits per record | Kept |
| --- | --- | --- | --- |
| First version, on `hashbrown::HashTable` | 115, 92 | 71, 54 | |
| Prefetch a whole B-tree leaf before searching it | 136, 127, 118 | 65, 61, 66 | yes |
| Linear probing instead of control bytes: one miss per lookup | 155, 136, 149 | 120, 81, 66 | yes |
| Prefetch index entries and old rows for batches of 16 changes | 152, 153, 154 | 71, 69, 92 | yes |
| Prefetch the operators of the next ready instance | not run | 74, 70, 61 against 57, 61, 59 | no |

Linear probing also reduced a stored integer row from 70 to 59 bytes in the small configuration. The gain of batched
prefetching is within the noise here, where an input gets 2 to 10 changes per record. It was kept for loads, whose
batches are full, but was not measured on them. Prefetching the next instance showed nothing at 100 commits per record
(52, 52, 60 against 52, 49, 68), so it was dropped. After these changes no source line has more than 5% of the samples.

**Against differential-dataflow** the operators reach 2x only at 10 commits per record, and at best draw at 1,000. Its
cost per commit falls three- to fivefold from 10 to 1,000 commits per tick; ours hardly depends on the record's size.
The likely reason is that it sorts a batch and merges sequentially, while we follow pointers. An engine at peak sees
small records, but the target is missed for large ones. Untried: prefetching across the items of an operator's queue,
storing a join's left row and its links in one cache line, and keeping the bindings of closed issues for a while.

**A benchmark found a linear cost that the tests could not.** With a million views on `BETWEEN :n AND :n + 100`, the run
did not finish in three minutes. The planner wraps a conjunct in `coalesce(..., false)` when a later one can fail, and
the range analysis did not look inside it, so every update visited every view. Results were right. The analysis now
does, and a test checks the intervals of planned filters.

**Memory** extrapolates to 53 GiB per replica, against 45. Stored rows take 37 GiB, of which the values themselves are
about 25. Views take 16 GiB, mostly boards (over 600 bytes per row) and inboxes, which keep all their comments in two joins
and one window.

## The second version

### Roofline

The machine exposes no hardware counters, so these counts come from reading the code. One benchmark commit changes three
stored rows and, on average, 1.4 result rows: 0.8 counts, 0.5 issues that open or close, and 0.2 that stay open.

| Work per commit | Instructions | Cache lines that are cold |
| --- | ---: | ---: |
| Three rows: decode, hash, copy, index, keep history, compact | 900 | 14 |
| Find the affected left rows, recount an opened issue, look up its user | 700 | 14 |
| Result: order, row keys, checksum, delta | 900 | 9 |
| Reach the instance and its inputs, if it gets one commit per record | 300 | 15 |

That is about 0.35 µs at 3 instructions per cycle. The 37 to 52 misses cost 4 to 5 µs if they happen one after another
at 100 ns each, and 0.5 µs if ten overlap. So about 0.9 µs is the limit for this design with cold data. Hand-written
indexes reach 0.5 µs without history, order or checksums. The first version touched about twice as many lines, nearly
all one after another. Its profile was flat because every function waited for memory. The work was therefore to store
less, and then to overlap what remains.

### Delta joins against stored intermediate results

| | Stored right side (`--features stored-joins`) | Delta join (default) |
| --- | --- | --- |
| State | Left rows, a binding per key, its scan state, and the right rows or count | Left rows only. Consecutive lookups share them. |
| Left change | Five queues. Finds the stored right rows, or evaluates a new binding. | Reads the shared arrangement. |
| 100 projects, 1,000 commits per record, thousand commits/s | 195, 168, 222 | 255, 385, 289 |
| 3,000 projects, 1,000 per record | 86, 73, 72 | 80, 121, 110 |
| 100 projects, 10 per record | 197, 125, 180 | 183, 153, 207 |
| Final code on an idle machine: 100 projects, 100 per record | 283, 317, 353 | 371, 430, 434 |
| The same with 3,000 projects | 110, 101, 94 | 225, 187, 185 |
| Bytes per board, inbox | 46,800, 39,100 | 22,700, 30,400 (with the lazy `LIMIT`) |

The first three timings are from the shared machine, just after delta joins were added. Delta joins won, but the stored
join stays for right sides where it has the better bound: a filtered scan that is not by primary key, aggregates other
than one count, subplans, and expressions that can fail. Two cases would have lost their bound. Many left rows with one
key would each recount it, so a new left row copies the count of another. Replacing the only left row of a large key
would recount it, so a released count of 64 or more is kept until its input changes. For the same reason, a row that
moves within a window is now an update, not a delete and an insert.

### What each change gained

Each row is compared with the row above, on the shared machine at a load average of 25 to 100. Figures are thousands of
commits per CPU second, one per seed.

Variants on different CPUs differed by up to 30% from noise alone. **Pinning both variants to one CPU at the same time**
made them agree within 2 to 3%, because they share the same neighbors. That was found late, so only the rows marked
"pinned" resolve small gains.

| Change | Projects, commits per record | Before | After | Gain |
| --- | --- | --- | --- | --- |
| Delta joins | see above | | | about 1.5x at 1,000 per record |
| A scan counts rows below its `LIMIT` instead of sorting them | 100, 10 | 183, 153, 207 | 244, 217, 213 | about 1.2x |
| | 3,000, 1,000 | 80, 121, 110 | 107, 117, 114 | within noise |
| Batches of changes span inputs | 3,000, 1,000 | 97, 98, 96 | 102, 107, 110 | 9% |
| Prefetch index entries for batches of probes | 3,000, 1,000 | 102, 107, 110 | 106, 114, 107 | within noise |
| A key of adjacent columns is a slice of its row | 3,000, 1,000 | 106, 114, 107 | 125, 121, 122 | 12% |
| Primary key first in a row; short keys compared inline | 3,000, 1,000 | 125, 121, 122 | 122, 122, 129 | none |
| Result rows by id, with a 16-byte order entry (pinned) | 100, 1,000 | 273, 321, 339 | 262, 323, 359 | none |
| | 3,000, 1,000 | 124, 118, 116 | 125, 112, 110 | -3% |
| Prefetch updated rows and the second level of probes (pinned) | 100, 1,000 | 296, 318, 281 | 368, 381, 350 | 23% |
| | 1,000, 100 | 125, 139, 143 | 127, 141, 145 | 1% |
| Prefetch the next three instances, one level each (pinned) | 1,000, 100 | 97, 95, 120 | 112, 105, 135 | 13% |
| | 100, 10 | 264, 286, 212 | 261, 285, 212 | none |
| Compaction prefetches across inputs (pinned) | 1,000, 100 | 112, 105, 135 | 118, 109, 140 | 4% |

Skipping updates of columns that a plan does not read was not measured, since the board reads all of them. Neither was
freeing a dropped input over several steps.

### Wrong guesses

- **`memcmp` had 6% of the samples,** so short keys are now compared inline. The samples moved to the next load of the
  same row. The cause was elsewhere: a record of 3,000 changes evicts its own rows from L2 before the plans read them.
  Prefetching them again gave the 23% above. The new row layout stays because the key of a 200-byte row was three cache
  lines from its header, which the benchmark's short rows cannot show.
- **Searching the result by sort key looked like a tenth of the time.** A hash lookup by row id replaced one stream of
  adjacent lines, which the hardware prefetches, by two dependent misses. In the final code, reverting it loses 2% at 100
  projects and 1,000 commits per record, and nothing elsewhere. It stays for a board's 7% less memory, and because a first
  result is one sort instead of an insertion per row.
- **Prefetching the next instance does help.** The first attempt was probably lost in the noise.
- **Transparent huge pages** needed no work: mimalloc already had them for 97% of the benchmark's memory.

### What remained

Thousands of commits per second on an idle machine, one per seed:

| Projects | Commits per record | livejoin | differential-dataflow 0.26 | Ratio | livejoin at tag `baseline` |
| ---: | ---: | --- | --- | --- | --- |
| 100 | 10 | 384, 281, 318 | 52, 42, 46 | 7.4, 6.6, 6.9 | 181, 208, 224 |
| 100 | 100 | 371, 430, 434 | 133, 108, 126 | 2.8, 4.0, 3.4 | 199, 200, 165 |
| 100 | 1,000 | 439, 576, 520 | 237, 247, 244 | 1.85, 2.3, 2.1 | 254, 264, 328 |
| 3,000 | 10 | 181, 179, 219 | 28, 30, 35 | 6.3, 5.9, 6.1 | 88, 108, 105 |
| 3,000 | 100 | 225, 187, 185 | 70, 69, 58 | 3.2, 2.7, 3.2 | 76, 93, 84 |
| 3,000 | 1,000 | 236, 190, 181 | 100, 93, 83 | 2.4, 2.0, 2.2 | 120, 120, 113 |

On an idle machine, the second version is 1.5 to 2.2 times as fast as the first, and 1.85 to 7.4 times as fast as
differential-dataflow. On the shared machine, 3 of 12 runs at 1,000 commits per record had a ratio of 1.9. A replica fell
from 53 to 46 GiB. A commit costs 1.7 to 5.6 µs against the roofline's 0.9. No function has much more than a tenth of the
samples. The remaining misses are chains
inside one instance that has only one or two commits, and overlapping those needs several instances to run interleaved.

Untried: a free list of recently compacted rows (allocation has up to 7% of the samples, on the miss of the next free
block), index entries that point at rows instead of slots (one miss less per lookup), and compressing stored text. Size
classes of 8 bytes would save about 12 bytes per row, or 2 GiB per replica, but such an allocator never returns memory.

Reading the rows of one key and `evaluate_at` still do not yield. Hydration costs up to 0.5 µs per row read, so a key with
20,000 rows would stall an engine for 10 ms.

## The third version

The ratio to differential-dataflow at 1,000 commits per record was 1.8 to 2.1, with no margin, and engines needed a few
percent less memory. The machine's load average was 40 to 150 throughout.

### Two measurements that set the direction

**The roofline's instruction count was four times too low.** Callgrind counted 12,250 instructions per commit at 100
projects and 1,000 commits per record, not 2,800. Walking rows to their columns took a sixth of them. But removing 20%
of the instructions, together with the allocator's misses, gained only about 18%, and the last 1,300 gained 6%.

**A dependent miss costs fifty prefetches.** On the loaded machine, a random read of 64 to 512 MiB took 210 to 350 ns if
it depended on the previous one, and a prefetch in a short loop took 3 to 7 ns. With 400 other instructions between two
prefetches, each cost up to 38 ns, probably because their page walks no longer overlap. So it pays to prefetch lines that
may not be needed, in short loops, and across as many independent chains as possible.

An instance with one commit has one chain of about twenty loads. `interleave.rs` therefore takes 16 ready instances
through their record together: load their state, feed the updates, run the operators, and prefetch the results, with
passes of prefetches before each. Instances could already be suspended at these points, so this is only a schedule.

### What each change gained

Each row is compared with the last kept row above it. The variants shared one CPU at the same time, which resolves about
2%, but only within a row. Figures are thousands of commits per CPU second for three seeds, at 1,000 commits per record.

| Change | 100 projects: before | after | 3,000 projects: before | after | Gain |
| --- | --- | --- | --- | --- | --- |
| Column offsets in stored rows | 230, 316, 346 | 249, 350, 369 | 129, 96, 120 | 133, 98, 123 | 8%, 3% |
| Reuse the most recently freed row | 249, 350, 369 | 261, 360, 389 | 133, 98, 123 | 146, 108, 135 | 4%, 10% |
| Index keys with NULL instead of testing for it | 389, 337, 325 | 392, 341, 337 | 128, 113, 111 | 130, 115, 113 | 2%, 2% |
| A tuple type instead of `SmallVec` | 392, 341, 337 | 393, 343, 334 | 130, 115, 113 | 131, 116, 113 | none |
| Results: shared hash seeds, branch-free search and sort | 393, 343, 334 | 412, 355, 347 | 131, 116, 113 | 130, 117, 115 | 4%, 1% |
| Interleaved instances, and short prefetch loops for changes and compaction | 444, 368, 369 | 529, 436, 424 | 134, 152, 133 | 198, 241, 202 | 17%, 53% |
| Freed rows in an array; prefetch parameters | 416, 449, 465 | 415, 460, 465 | 233, 203, 163 | 242, 209, 166 | 1%, 3% |
| `=` and `<>` on encoded values | 415, 460, 465 | 429, 464, 478 | 242, 209, 166 | 244, 210, 167 | 2%, 1% |
| Not kept: probe 8 hash entries at once with SSE2 | 429, 464, 478 | 436, 477, 482 | 244, 210, 167 | 246, 208, 165 | 2%, none |
| Not kept: also batches of 32 instead of 16 | 436, 477, 482 | 429, 478, 486 | 246, 208, 165 | 240, 199, 155 | none, -4% |
| `mi_malloc` instead of `mi_malloc_aligned` | 593, 561, 344 | 600, 570, 349 | 317, 210, 319 | 319, 211, 322 | 1%, 1% |
| Rows in pages of 8-byte size classes (run before the row above) | 307, 519, 376 | 303, 513, 371 | 187, 226, 172 | 188, 225, 174 | -1%, none |
| Fewer copies of staged changes; try the prefetched slot first | 306, 400, 397 | 311, 397, 406 | 195, 159, 186 | 200, 161, 191 | 1%, 2% |
| Branch-free hash removal; compare keys without encoding | 311, 397, 406 | 319, 414, 415 | 200, 161, 191 | 202, 161, 188 | 3%, none |

The tuple type stays because a queued change is 80 bytes instead of 96. Interleaving gained 77% at 3,000 projects and 10
commits per record, which is closest to an engine's load. Its parts were not measured separately. All changes together:

| Projects, commits per record | Second version | Third version | Gain |
| --- | --- | --- | --- |
| 100, 10 | 169, 193, 190 | 279, 302, 299 | 1.6x |
| 100, 100 | 225, 175, 251 | 350, 262, 346 | 1.5x |
| 100, 1,000 | 308, 295, 298 | 453, 441, 430 | 1.5x |
| 3,000, 10 | 92, 114, 84 | 190, 199, 184 | 2.0x |
| 3,000, 100 | 95, 98, 79 | 190, 201, 158 | 2.0x |
| 3,000, 1,000 | 125, 144, 154 | 256, 312, 284 | 2.0x |

**The cost:** a record with one change on cached data pays for the passes without any overlap. In the operator benchmark,
a filter over 1,000 rows went from 1.23 to 1.41 µs, and a moved row from 1.89 to 2.09 µs. With a million rows they are
within 6% of before. The other cases were not run side by side.

**Fairness:** differential-dataflow shares the benchmark's allocator. With the old and the new benchmark on one CPU, it
ran at 125, 126, 127 against 123, 121, 123 (100 projects, 1,000 per record), and 63, 66, 72 against 63, 65, 69 (100 per
record). The second version's ratios were then 2.1 to 2.2 and 3.6 to 3.7, as on the idle machine.

### A loaded machine inflated the ratio

The third version was first compared at a load average of 50 to 115, with each configuration pinned to its own CPU:

| Projects | Commits per record | livejoin | differential-dataflow 0.26 | Ratio |
| ---: | ---: | --- | --- | --- |
| 100 | 10 | 287, 301, 275 | 26, 33, 26 | 10.9, 9.0, 10.7 |
| 100 | 100 | 349, 391, 390 | 53, 63, 64 | 6.6, 6.2, 6.1 |
| 100 | 1,000 | 445, 384, 426 | 119, 116, 122 | 3.7, 3.3, 3.5 |
| 3,000 | 10 | 185, 195, 221 | 18, 17, 19 | 10.5, 11.7, 11.9 |
| 3,000 | 100 | 203, 180, 238 | 34, 33, 33 | 6.1, 5.4, 7.3 |
| 3,000 | 1,000 | 220, 149, 258 | 53, 49, 59 | 4.2, 3.0, 4.4 |

From this we concluded that the goal of 5 held at 100 commits per record. It does not: on an otherwise idle machine
([current figures](../docs/benchmarks/operators.md#board-query-against-differential-dataflow)), the ratio there is 3.7 to
4.6. By the medians of that record size, differential-dataflow ran 2.0 to 2.2 times as fast as on the loaded machine, and
livejoin only 1.4 times. Thread CPU time and alternating runs did not cancel the contention. The two machines also report
different L2 sizes (1 MiB per vCPU on the loaded one, 512 KiB on the idle one), so load may not be the only cause.

### Memory

| Change | MiB in the memory benchmark |
| --- | ---: |
| Second version | 2,333 |
| A smaller row header, without a copy of a key that starts the row | 2,329 |
| The same with rows in pages of 8-byte size classes | 2,391 |
| The smaller header with `mi_malloc` | 2,293 |
| The smaller header, `mi_malloc` and the pages (kept) | 2,205 |
| All three, and arrays that grow by one size class | 2,160 |

**The pages first made memory worse, at every page size that was tried.** The loss was always one size class. The
`mimalloc` crate passes each request to `mi_malloc_aligned`, which pads it unless its class is a small power of two, so a
request that fills a class takes the next one: 192 bytes took 224, and 56 KiB took 64 KiB. This affected every role.
`crates/allocator` now calls `mi_malloc` for ordinary alignments.

The second version rejected 8-byte classes because they would never return memory. These pages return to the allocator
when they are empty, and only an overflow of the per-class cache searches for a block's page. A size class whose rows are
mostly deleted at random still keeps its pages, as mimalloc's own classes do.

**The benchmark hid changes of a few bytes.** All its rows had one length, and at 1% of the workload partly used pages
were several percent of the total. It now varies text lengths as the peak workload does, and loads 5%.

Growth by one size class is in `experiments/size-class-growth.patch`. It ran at 373, 518, 296 against 382, 523, 302 with
100 projects, and no slower with 3,000. It is not applied, since the extrapolated total meets the goal without it.

### What remains

At 100 and 1,000 commits per record the ratio is below the goal of 5. A commit still takes about 10,000 instructions,
a third of them to store its three rows, and no source line has more than about 2% of the samples. Untried: interleaving
the later joins of a plan (only its first is prefetched across instances), prefetching the inputs of a whole record, which
needs the engine to announce them, and sharing one row table between the last join and the result.
