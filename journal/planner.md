# The planner

## Problem

A million views share one plan per query and differ only in their parameters. The planner has to accept the SQL that a
tracker already runs on PostgreSQL, give the same answer, and turn it into lookups whose cost follows the rows that a
view shows. It has no statistics: every node replans from the schema and the query text, and must get the same plan.

## Design (reasoning; the alternatives were not built)

**Correlated plans.** Engines such as Materialize decorrelate subqueries into joins, since they compute whole relations.
We compute only what views demand, and a parameter is already a correlation. So a join is an apply, and `ON`, `LATERAL`,
`EXISTS` and parameters are one mechanism. The price is that a join without an equality on a table column compares all
pairs; there is no hash join on computed columns.

**Blocks instead of a join tree.** The logical form is a set of items with free variables, plus predicates. A left join
is an item that holds its own `ON` condition and yields at least one row. Any order that respects the variables is then
valid, so there are no rules for reordering outer joins, and a `WHERE` predicate has no way to get below one.

**Semi-joins as groupings.** `EXISTS (... m.project_id = i.project_id)` becomes a grouping by `m.project_id` and an
ordinary equality. Join ordering then either probes one group per issue or starts from the groups. The aggregated side
of an inner join uses the same rewrite, and a grouping by a primary key disappears.

**Partition analysis on the final plan.** Equivalence classes stop at a left join, because its columns may be NULL. The
property "NULL, or equal to the partition value" passes through, and suffices, since NULL matches no row.

**Schema files without a full parser.** A dump is mostly statements that do not matter, and a syntax gap in any of them
would refuse the whole file. Only tables, enums and domains are parsed; the rest is skipped by its leading keywords.

**No key columns in plans.** The first draft of the plan gave every node key columns and appended them to each sort
order. The executor derives a row id from the plan's structure instead, which made the padding of union keys and the
longer sort keys unnecessary. Only `has_at_most_one_row` remains.

## What each rewrite gains

`cargo bench -p livejoin-dataflow --bench board -- 2000 100` (200 issues per project, 3 comments per issue, `LIMIT 500`),
with one rewrite disabled at a time by a temporary patch, alternated three times. All result checksums agreed. The
executor was not yet tuned, and the machine had a load average of 43 to 70 on 32 cores, so the noise is as large as
most differences.

| Variant | Commits per CPU second, three runs | Median |
| --- | --- | --- |
| All rewrites | 61,881; 39,559; 60,061 | 60,061 |
| Aggregate not pushed below the joins | 45,697; 51,215; 37,039 | 45,697 |
| Aggregate pushed, but over the left join's row of NULLs | 53,452; 52,034; 51,130 | 52,034 |
| `TopK` not pushed below the joins | 58,446; 71,563; 56,762 | 58,446 |

The medians suggest 1.3x for pushing the aggregate and 1.15x for dropping the row of NULLs, but the ranges overlap.
Pushing `TopK` shows no gain here, as expected: no board reaches its limit, and the result is sorted twice. It stays
because it bounds the lookups and counts of a large project by the limit (reasoning, not measured).

## Checks against PostgreSQL

A throwaway generator ran 41,000 queries on PostgreSQL 15 and through the planner and the operators, at one version, on
four small integer tables with NULLs. It nested joins of all kinds, `LATERAL`, subqueries, unions, groupings, limits, and
divisions guarded by `CASE` or `WHERE`. Confined scans were given only their own partition.

| Outcome | Queries |
| --- | --- |
| Same rows (20,027 of them empty) | 40,884 |
| Different rows | 0 |
| Both raise a run-time error | 80 |
| Only PostgreSQL raises one | 4 |
| Only livejoin raises one | 1 |
| Refused: `sqlparser` cannot read `ALL ((SELECT ...) UNION ...)` | 31 |

The query that failed only here had a scalar subquery with several rows in a derived table, and an outer `WHERE` that
read it. PostgreSQL's plan did not evaluate it on such a row.

## What went wrong

- `NOT IN` skips its test for NULL if both sides are NOT NULL columns. A scalar subquery of such a column kept that mark,
  although it is NULL when it has no row. Found by rereading; `tests/cases/plans.txt` has the case.
- `sqlparser` reads `x ISNULL` as `x` with the alias `isnull`, which would have been a silent wrong answer. The tokens are
  rewritten before parsing. It also reads `LIKE ALL (...)` as a call of a function `all`.
- The parser's recursion limit is not a nesting limit. It does not count `a + b + c + ...`, and on 100 nested `NOT`s it
  backtracked and reported a syntax error. Brackets are now counted before parsing, and the binder counts the rest.
- `AND` continues after a NULL operand, while PostgreSQL stops in its list of conditions. A predicate in front of one that
  can fail is therefore wrapped in `coalesce(..., false)`.

## Known costs

- Compile time is polynomial in the depth, since variable sets are recomputed per level. The slowest of the 18 patterns in
  `tests/application.rs`, 49 nested right joins, took 0.68 s in a development build.
- Views that differ only in a range or an optional filter share a lookup key, so each tests every change under that key.
  Removing that needs an interval index over bindings, or a plan per pattern of NULL parameters.
