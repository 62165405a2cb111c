# Operators and arrangements

## Problem

A million views share 160 million rows, and a commit must cost what it changes. Each query and partition needs its own
frontier, a run-time error must end only the views that it affects, and one large transaction or first result must not
delay other partitions. The budgets were about 1 µs per three-row commit, tens of µs to hydrate a board of 80 rows, and
45 GiB per replica. Current figures are in [docs/benchmarks/operators.md](../docs/benchmarks/operators.md).

## Design choices

These were settled by reasoning. The alternatives were not built.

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

## Measurements

All runs shared a 32-vCPU machine with a load average of 35 to 90 (lower for the final figures), and one 32 MiB L3 cache. Times are thread CPU time,
which excludes waiting for a core but not contention for caches. Differences below about 20% are noise.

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

**Against differential-dataflow** the operators reach 2x only at 10 commits per record, and at best draw at 1,000. Its cost per
commit falls three- to fivefold from 10 to 1,000 commits per tick; ours hardly depends on the record's size. The likely reason is
that it sorts a batch and merges sequentially, while we follow pointers. An engine at peak sees small records, but the
target is missed for large ones. Untried: prefetching across the items of an operator's queue, storing a join's left
row and its links in one cache line, and keeping the bindings of closed issues for a while.

**A benchmark found a linear cost that the tests could not.** With a million views on `BETWEEN :n AND :n + 100`, the run
did not finish in three minutes. The planner wraps a conjunct in `coalesce(..., false)` when a later one can fail, and
the range analysis did not look inside it, so every update visited every view. Results were right. The analysis now
does, and a test checks the intervals of planned filters.

**Memory** extrapolates to 53 GiB per replica, against 45. Stored rows take 37 GiB, of which the values themselves are
about 25. Views take 16 GiB, mostly boards (over 600 bytes per row) and inboxes, which keep all their comments in two joins
and one window. Nothing has been tried against this yet.
