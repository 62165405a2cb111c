# Window functions and recursive queries

## Problem

A real tracker's screens use `row_number()` for the first cards of each column, `count(*) OVER ()` beside a page, `DISTINCT ON`, and
a recursive tree of sub-issues. All were refused. The obvious operator for a window stores and sorts its whole input, which breaks
the rule that a view costs what it shows. A recursion needs a loop, and the circuit was a list of steps in topological order.

Times are from `cargo bench -p livejoin-dataflow --bench screens`: thread CPU time, the median of three runs, at a load average of
about 90 on 32 cores. [The full table](../docs/benchmarks/operators.md#window-functions-and-recursive-queries) has the worst runs.

## The first rows per group

All three forms are built, and the planner chooses by the keys. The first 10 rows of each of 5 groups:

| Form | First result, 1,000 rows | 1,000,000 rows | Rows kept of 1,000,000 | A change |
| --- | ---: | ---: | ---: | ---: |
| The general operator, with a limit | 0.47 ms | 2.5 s | 1,000,000 | 5 to 9 µs |
| A grouping finds the groups, and each gets a page | 0.39 ms | 0.17 s | 105 | 7 µs |
| The groups are the rows of a joined table | 0.25 ms | 0.32 ms | 105 | 7 to 10 µs |

The labels of an enum are a fourth source of groups, which needs no read either. Pages are not always better. In a join of a
project's issues with their comments, a page per comment author would read that author's comments in all projects. So the rewrite
needs one table whose lookup uses every parameter that selects rows anywhere in the join. A group of NULL cannot be looked up, and
gets a second scan whose index holds only the rows with NULL.

Not built: a loose index scan that jumps from group to group, which would remove the 0.17 s. It can be written as a recursion over
pages of one row, but a new group would then shift all later ones, and 10,000 groups would need 10,000 disk reads in sequence. Without
statistics the planner cannot tell 5 groups from 10,000.

`rank` needs the peers of the last row. Pages already read all ties when a join below a limit changes the row ids, so the window only
had to tell its page how many rows it needs. For `dense_rank`, that count changes with the data.

## The general operator

Each row keeps the state of its prefix: its rankings and its running accumulators. A change marks its sort position, and the flush
recomputes forward until a row keeps its old state. That one rule covers numbering, running aggregates and the limit. Marks are
positions, because indexes shift between two batches. One range of dirty indexes per partition would have been simpler, but two
distant changes in a record would visit every row between them (reasoning, not built).

The rule fails for `rank`: the peers of a new row keep their rank, and the next group does not. So a change also marks the end of its peers.

## Recursion

| Option | Why not |
| --- | --- |
| Unroll to a fixed depth | A plan and a set of joins per level, for a limit that users would meet |
| A nested dataflow with iteration counters in its versions | Every operator would need partially ordered versions |
| An operator that looks up successors itself | It would repeat the joins, the waits for the disk and the limits |
| **One edge back to an earlier step** (built) | |

PostgreSQL allows only linear recursion, so each row has its own successors and the term is an ordinary pipeline. With `UNION ALL`, a
row's id is a hash of its ancestry, and the operator has no state. Only the columns that the term reads go round the loop, so a new
title of the root changes one row.

With `UNION`, counting derivations is wrong, since a detached cycle supports itself. Counting up the depths until the limit, as
distance-vector routing does, would cost 1,000 rounds per delete. So a row is retracted as soon as its lowest derivation is gone, and
rows are inserted only when the loop is idle. Depths are lowered to their minimum too. Otherwise the limit on iterations would
depend on the order of changes, and replicas could disagree on whether a view fails.

A cycle under `UNION ALL` would repeat its subtree 1,000 times before it failed, and a large one would fail on the row limit with the
wrong message. Pruning already finds the columns that decide which rows follow. A row that repeats an ancestor in them proves that
the recursion is infinite, and Brent's algorithm finds it with one hash per row.

## A join that no lookup can enter

Every join was an apply, so an equality with a ranking or a recursion became a filter inside the right side. Each left row then computed
the whole subquery again. The general join now indexes both sides by such columns. Work and stored rows for 100 left rows and a
subquery of 1,000, counted by the unit tests, whose batches are smaller than in production:

| Query | Work before | After | Rows before | After |
| --- | ---: | ---: | ---: | ---: |
| `LEFT JOIN` with a ranking | 498,367 | 6,068 | 100,200 | 1,300 |
| `JOIN` of a ranking and a `LIMIT` subquery | 196,420 | 6,468 | 101,100 | 1,200 |
| `NOT EXISTS` in a recursion | 506,075 | 9,486 | 199,290 | 3,262 |

The subquery stays the right side of a join that something demands, so it still raises no error unless a row reaches it.

## The comparison with PostgreSQL

The generator now writes window functions, `DISTINCT ON` and recursions over graphs with cycles, alone and as subqueries of its other
queries. Two runs had no difference: 180,000 queries before the indexed join (`LIVEJOIN_TEST_SEED=1000 LIVEJOIN_TEST_SCALE=25`), and
240,000 after it (`50000` and `40`, without the scenarios of routings). About 70% of them have a changing result and are compared.

## What went wrong

- A page with `lead` reads a few further rows, whose own results are wrong. If the page's order has ties, the limit above could prefer
  one of them. Found by rereading, since the generator makes every order total. A second limit now drops them.
- A total per nullable column reads a union of two scans, which counted all its rows toward the limit of a view. A test of the work found it.
- A view that failed while its plan skipped records was not told of the skip, so its last result seemed valid at the skipped versions.
  The comparison with PostgreSQL found it as soon as its replays skipped.
- One generated query had differed from PostgreSQL, and the guess was a wrong rule for NULL in our planner. Reduced, it is PostgreSQL's.
  The query below returns 1 there, and NULL with `OFFSET 0` in the subquery. `crates/differential/tests/empty_arrays.rs` compares 40 variants
  with their fenced forms.

  ```sql
  CREATE TABLE t AS SELECT 1 id, NULL::int parent_id;
  SELECT flag FROM t i LEFT JOIN (SELECT id, (id <> ALL('{}'::int[]))::int AS flag FROM t) p ON p.id = i.parent_id;
  ```
