# Limits and aggregates beyond the first table

## Problem

[Pages](ordered-reads.md) worked only if the plan's leftmost scan gave the order. A membership check, a lookup of the
project by name, `= ANY(:ids)` or an `OR` was enough to read and keep a whole key again. `min`, `max` and `EXISTS` read
whole keys too, and one `LIKE` could cost the product of its arguments' sizes: 59 s for a pattern of 50 kB on ten rows of
200 kB.

## A page ordered by a joined table

The figures are from `cargo bench -p livejoin-dataflow --bench memory`, one run each on a loaded machine. An `inbox` view
joins 40 issues with 3 comments each, and shows the newest 20.

| Option | Bytes per `inbox` view | First result | An issue with 1M comments |
| --- | ---: | ---: | --- |
| A delta join below the limit, as before | 26,689 | 181 µs | Read and kept |
| A limit inside the right side, so one page per issue | 56,042 | 317 µs | 20 rows |
| **One page over the keys of all issues** | 13,843 | 125 µs | 20 rows |

The second is the textbook rewrite, and the guess was that it would cost little on small keys. It doubled both figures: each
issue needs a binding, a window and a stored copy of its matches. It remains in the planner for what the third cannot do:
a single left row, where it shares the page between users, an outer join, and a bound that differs per left row.

The third keeps one end position per view, and emits only the matches before it. Raising the end reads every key, so a page
keeps at least a quarter as many matches as it has left rows. That makes a refill O(1) per deleted row, amortized.

The ordered index of the comments at first came on top of the unordered one that counts them: 253 instead of 239 bytes per
row. A scan without an order now reads a page's index if the key is the same.

**Ties.** A limit below a join and one above it break ties by different row ids, so `OFFSET` pages could overlap. The planner
appends the right side's primary key to both orders.

## The other rewrites

Processed rows of the first result in a channel of 1M messages, from `cargo bench -p livejoin-dataflow --bench shapes`. It
was written after the rewrites for joins, unions and optional filters, and found these gaps:

| Query | Before | Change |
| --- | ---: | --- |
| An order that a parameter selects | 3,000,003 | A union with one branch and index per order |
| Channels by their last message | 2,003,918 | Partial aggregates, also below a grouping by primary key |
| An unread count, a time range | 1,002,641 | An index ordered by the range's column |
| `EXISTS` with a range | 95,738 | Its page of one row takes the range's order |

[The current figures](../docs/benchmarks/operators.md#pages) are those after the changes.

- **Unions.** Copying the joins above a union into its branches needs new variables throughout. Instead, several scans share
  one `TopK` as their target, and each reads on while its next row could be among the first.
- **Optional filters.** An index per subset would be 2^n. One per filter, for the first that is not NULL, is n.
- **Ranges.** A page without a limit would have needed no new code, but it stores its rows, and a count must not.
- **Orders that can fail.** Marking functions as infallible one by one would never reach `a + b` or `first || last`. A row on
  which the key fails sorts first instead, so the page emits it and the error is raised as before.
- **Partial aggregates.** With `count(*)`, any table can be the one that is aggregated first. The first version took the first
  in `FROM`, which was the parent. It now takes the one with the fewest group keys and conditions.

## Against PostgreSQL

A page whose rows are in the engine's memory costs 1.1 to 1.3 times the CPU of PostgreSQL's index-only scan, whatever the size of
its key. A page that is read from the engine's disk costs 287 µs against 50. The goal was parity. In one profile of the
end of a run, which includes closing the views, the threads that read the disk took 4% of the samples, and evicting and freeing rows
led the rest.

## Expressions

`LIKE` splits its pattern at `%` and uses a linear substring search. Wildcards between literals need a convolution to be
near linear in the worst case. That was not built: no real search has a run of over 64 bytes with `_` that almost matches at
every offset, so such a call fails once it has made 64 passes over its text. Containment of `jsonb` arrays of objects gets the same
budget. Numeric arithmetic was already bounded by its 2,000 digits.

## What the comparison with PostgreSQL found

Of 36,000 generated queries after the first rewrites, and 24,000 after all, one differed. For `x <> ALL('{}')` in a subquery on the nullable side of an outer join,
PostgreSQL 15 returned rows that a condition on that column should have removed, as if it had evaluated the expression on the row
of NULLs. That was judged from the query and its results, and [reduced later](windows-and-recursion.md#what-went-wrong).
