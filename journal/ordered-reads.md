# Ordered indexes and pages

## Problem

`ORDER BY id DESC LIMIT 50` read its whole key in one step, sorted it, and kept it per view: 80 bytes per row of the key,
0.2 to 0.8 s at 1M rows, and `result_too_large` above 4M. Every other view of the engine waited for that step. The same
step made a search of 5M rows stall other tenants for 18 s.

## The index

| Option | Judgment |
| --- | --- |
| A B-tree for every key | Not built. Nearly all keys of the benchmark have under 100 rows, where a list costs O(1) per change and a read sorts in microseconds |
| A tree built by the first page of a key | Not built. The first view pays O(n log n), and the build has to walk a linked list that changes between its steps |
| The counted tree of the results, with 16-byte prefixes | Not built. It needs 24 bytes per row, but a comparison beyond the prefix recomputes a sort key, which costs 25 µs per row under a collation with a common prefix (see [collations](collations.md)) |
| **A list for every key, and also `BTreeMap<position, slot>` once the key is large** | Chosen. The conversion handles about 256 rows, so it is one short step, and no read of a large key ever walks a list |

A position is the sort key followed by the row's id, so ties keep the order that they had, and a read resumes from bytes
alone. The same bytes order the runs on disk. Entries hold slots, so an update that changes neither key nor order does
not touch the tree.

Lists have no lengths. Storing them would have grown each entry of the hash index from 8 to 12 bytes, and added a lookup
to every removal. Instead, one insert in 128 walks its list up to the limit.

Unordered scans of large keys use the same structure with an empty order. That made every read suspendable with one
mechanism: scans, counts, joins with many matches, and the build of an index after a deploy.

**Older versions.** Keeping dead versions in the tree would tax every write for reads that are rare. The first read behind
the newest version instead sorts that key's later updates into a second map, in steps, and merges the two.

## The page

A scan below a limit holds its first rows and a boundary. Four choices:

- **Joins and filters above the scan.** Pushing the limit through them is wrong as soon as one drops a row. So the scan
  emits its first `n` rows, and the `TopK` above doubles `n` while its last row does not sort before the first row that was
  not emitted. Halving `n` when it has too many would oscillate if the matches are at the end of the prefix; it is set to
  the exact count instead.
- **Shrinking.** Retracting by reading the range again costs a search its whole scan. The page stores its rows and drops
  them from the end.
- **Large transactions.** 100,000 inserts at the head of 1,000 pages are 10^8 visits. A page that has spent four times its
  read on one record discards its rows, leaves the index of pages, and reads again when the record ends.
- **Searches.** A search with few matches spans its whole key, so the index of pages spares it nothing. In the giant team's
  profile, each commit of 100,000 rows made every search evaluate `ILIKE` on each row twice, and then read its key again. An update
  that keeps position and filtered columns cannot enter a page, so it now goes through an index from rows to pages. Maintaining that
  index always would tax every board. It is built when the visits that it would have avoided exceed the rows that it indexes.

Conditions without parameters go into the index as its filter. Otherwise a page of open issues, oldest first, would skip
all closed ones.

A page reads a row more than once, so it cannot count errors, which must cancel. It treats a failing row as a match, and a
filter above it raises the error if the row is emitted.

## Figures

CPU time of a first result, from the `pages` benchmark with all rows in memory, one run on a loaded machine:

| Page of 50 | 1,000 rows | 10M rows | Ratio |
| --- | ---: | ---: | ---: |
| One table | 16 µs | 63 µs | 3.9 |
| Below a join | 93 µs | 213 µs | 2.3 |

The counted work is equal, so the difference is cache misses.

Later work took the limit to [joined tables and unions](limit-pushdown.md).

## What failed

The PostgreSQL source had to know the columns that order an index, since a range would miss a row with an unreadable value there. It
derived them from the plan by rules of its own, and a review found that those missed unions and ranges. It then asked the compiler, until
[engines handled such rows themselves](upstream-safety.md#unreadable-values).

A past result that was evaluated in steps took the place of its paused plan in the scheduler, and the engine published a frontier
beyond that plan. The whole-cluster simulation found wrong results in about one seed of 800; no unit test did.

The seeded schedules found one bug, at about one schedule in 500. A read of a small key at an old cursor also returns later
versions of rows that have moved to another key. Such a version has the same position as the right one, so a step could end
between the two, and the next step emitted the row again. The read now drops rows of other keys before it sorts.
