# Differential testing against PostgreSQL

## Problem

The dataflow's property tests compare incremental results with a from-scratch evaluation of the same plan, so they cannot
see a wrong plan. The planner had been compared with PostgreSQL only on integer tables at one version.

## Design

PostgreSQL is the only model. It executes the transactions, and the changes for the dataflow are the difference of its
tables, so key updates and partition moves need no second implementation. Each query is prepared once and executed for
four argument sets after each of eight transactions. The replay starts views at different versions, runs with random
fuel, and applies deltas as a client does.

A generated query must have one right answer. Every `LIMIT` has a total order, floats are dyadic so that sums are exact,
and types with several spellings of one value are never cast to text. Results are compared as text first, and then under
SQL equality, which 0.3% of them need (`1.0` or `1.00` as the key of a group).

Errors are strict where SQL fixes the evaluation: in the outermost select list, and behind `CASE`. In 8% of the queries an
expression that can fail may stand anywhere. There, an error in only one system is counted and tolerated. The one such
case that was read in full has a division inside `EXISTS` in an `ON` condition, which either planner may evaluate first.

## Most random results were empty

| Generator | Non-empty results | Results that differ from the previous version |
| --- | ---: | ---: |
| Small value sets, skewed tenants, correlated joins | 44% | 14% |
| Also larger transactions, and 92% of the views that never change in PostgreSQL discarded | 75% | 40% |

The discarded queries, 31% of all, are still compared in their parameter and column types.

## Findings

No run found a wrong row, order or type in livejoin. The runs found valid queries that it refused:

| Found within | Refused | Cause |
| --- | --- | --- |
| 1,000 queries | `array_agg(DISTINCT (subquery) ORDER BY (subquery))` | Each binding of a subquery creates new variables, so the two did not compare equal. They now match by syntax, as in `GROUP BY` and `ORDER BY`. |
| 24,000 | `a + 1 IN (subquery)` with `GROUP BY a + 1` | The operand moves into the subquery's block, where group keys were not substituted. |
| 150,000 | The same with `GROUP BY a::bigint` | The NULL test used the operand without its widening cast. |

One result differed, and the first guess, a wrong null-rejection rule in the planner, was wrong. PostgreSQL 15.18 returns
0 for this query, and 1 once the `ANY` is wrapped in `coalesce(..., NULL)`:

```sql
CREATE TABLE t AS SELECT 1 id, NULL::int parent_id, '{}'::int[] ids;
SELECT count(*) FROM t i LEFT JOIN t p ON p.id = i.parent_id WHERE (p.id = ANY(i.ids))::int = 0;
```

The generator now adds that `coalesce` wherever `= ANY` is the operand of another function.

The run after these fixes (`LIVEJOIN_TEST_SEED=20000 LIVEJOIN_TEST_SCALE=50`, 194 s on 8 threads) had no failure:

| | Count |
| --- | ---: |
| Generated queries | 150,000 |
| Refused by both systems; refused by a size limit | 336; 36 |
| Replayed and compared | 103,378 |
| Results, one per view and version | 2,164,638 |
| Non-empty; changed | 76%; 40% |
| Errors in both systems | 18,635 |
| Tolerated errors only in livejoin; only in PostgreSQL | 457; 1,307 |

After the third version of the operators, at `09a6a3c`, 150,000 queries from seed 1 had no failure either: 103,212 were
compared, in 2,160,358 results.

Not generated: `NATURAL`, `*` of a table, composite `USING`, negative limits, deploys and lagging inputs. Scalar functions
are sampled; `crates/data/tests/postgres` compares all of them.

## What the generator could not see

It parenthesizes every expression, and its names are never keywords, so it did not test the parser. A later review ran
1,503 statements of unusual syntax, and 9,096 that use each of the parser's keywords as a name, through the same
comparison. These were accepted with a wrong result:

| SQL | PostgreSQL | livejoin before | Now |
| --- | --- | --- | --- |
| `interval - x`, for a column named `interval` | The difference | `-x` | Right |
| `NOT EXISTS (...) IS NULL` | `NOT (... IS NULL)` | `(NOT ...) IS NULL` | Right |
| `SELECT t.list[1]` | Column name `list` | `t` | Right |
| `integer UNION real UNION double` | Rounds to `real` first | Converted directly | Right |
| `ORDER BY - -2`; `-(-2147483648)` | Column 2; a `bigint` | A constant; an `integer` | Right |
| `JOIN ... USING` of `integer` and `numeric` | The scale of the `numeric` | That of the left side | Right |
| A domain with a collation other than `C` | That collation | `C` | Not stored |
| `-2 ^ 2` | 4 | -4 | Refused |
| `~a + b` | `~(a + b)` | `(~a) + b` | Refused |
| `(... LIMIT 4) OFFSET 2` | Rows 3 to 6 | Rows 3 and 4 | Refused |
| `INTERVAL(0) '1.5 seconds'` | 2 s | 1.5 s | Refused |

The parser's precedence of prefix operators can be changed only by wrapping its dialect and forwarding 64 methods, which
would break silently when a release adds one. So tokens are rewritten where that suffices, and the rest is refused.

Left as they are: `(SELECT * ...)` as a value is named `?column?`, names are not cut to 63 bytes, and unquoted
`current_role` and `current_schema` read a column that has that quoted name. Some valid SQL is refused, such as
`a>=-1` without a space, or a first result column named `top`.

## Limits, tested through the binary

- The 16 MiB limit of a result was checked after all rows were computed. By reading the code, 100,000 rows of
  `repeat('x', :length)` would have allocated 100 GB first. Computed bytes now count toward the limit on intermediate rows,
  at 256 bytes per row, which reuses its attribution to views and bounds them to about 1 GB.
- The primary answered a body above 64 MiB without reading it, and the client saw a broken pipe instead of status 413. It
  now discards the body for up to 2 s first.

## A large result delayed other tenants

`cargo bench -p livejoin --bench isolation` showed that a first result of 100,000 rows delays another partition's
deliveries by about 400 ms. The guess was the 100,000 searches and inserts in the result's B-tree.
`experiments/result-rebuild.patch` replaces them by one sort and a bulk build. The longest delivery in milliseconds, as the
median of three runs per execution, at load averages of 60 to 130:

| Case | B-tree inserts | Sort and bulk build |
| --- | --- | --- |
| First result | 294, 446, 411, 406 | 433, 397, 371, 408, 199 |
| Transaction, all in the result | 476, 366, 451, 458 | 253, 299, 463, 202 |

The engine's user time over one whole execution was 3.38 s against 3.31 s, so the patch was not adopted. A profile showed
the real split: about 100 ms of work in the engine, and 200 ms in the engine plus up to 200 ms in the gateway in which the
kernel zeroes new pages. The one execution in which zeroing was cheap (0.03 s instead of 1.4 s) gave the 199 and 202.
Turning off huge pages in the allocator did not help (421).

Results are now updated and encoded in slices; see [isolation.md](isolation.md).
