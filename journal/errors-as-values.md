# Errors as values

**Problem.** An operator failed its view as soon as an expression failed, so the status depended on the plan and on other tenants' rows
([X1](bugs/X1-error-from-another-tenant.md), [N80](bugs/N80-nested-condition-error.md)). Six special cases covered some shapes: predicates applied twice,
an order of fallible joins, an order of subqueries below `OR`, gates per row, deferred union columns, and a trace of each unreadable row.

| Option | Outcome |
| --- | --- |
| More ordering rules | No order suits two operands that can both fail |
| A subquery that predicts each failure | Built earlier: 20 s instead of 0.04 s ([N981](bugs/N981-failure-test-scans-the-inner-table.md)) |
| An error field in every row change | Not built: every query would pay for it |
| Error values, and hidden columns only where a condition can fail | Chosen |

**Design.** An error value has the encoding of an unreadable value. A row whose condition fails is kept, with the error in a hidden column.
The compiler tracks which variables can be errors, and adds operators only for those. `dataflow/src/operator/errors.rs` has the invariant.
The source records unreadable values per column, because one flag per table made all its join keys fallible.

**Row level security.** A policy can be one more conjunct of its table. No error survives a row that it rejects, wherever the planner puts it,
so errors need no barrier in the optimizer. That overlooked [a policy that fails itself](bugs/T2701-failed-policy-reveals-matches.md). The limits on intermediate rows and on iterations still count hidden rows, so a policy with a
subquery must join before any item that multiplies rows.

**Wrong guesses.**

- Passing undecided rows on is not enough. A later filter can drop one that has displaced another row from a page, or shifted its rank.
  Such a row now gets errors in all columns but its partition.
- A decided row cannot always replace an undecided duplicate, because its rank may depend on it.
- Sorting errors first does not help a range, which starts later. Those rows have a partial index.
- Redacting per plan hid the values of ordinary queries with a scalar subquery. Now a second, different error in a row redacts the first.

**Cost.** The benchmark `board 100 10` took 4,879M instructions before and 4,868M after (Cachegrind, development profile, one run each).
The benchmark `memory` needed 2,157 and 2,159 MiB, with equal row counts.
A fallible condition is evaluated twice for a matching row, as before. A fallible join key beside other equalities needs an index on those.

**Tests.** `dataflow/src/tests/noninterference.rs` runs 28 statements with 6 tenant conditions. Random changes of another tenant's rows, to invalid and
unreadable values too, must change nothing. Each version is compared with an evaluation from scratch, and resumed.

**Independent test.** Another model ran about 3,000 generated queries on a cluster with PostgreSQL, under changes, resumes and engine restarts. The oracle replaced each
invalid value by several valid ones: a result must equal PostgreSQL's for all of them. Live and new views always agreed, nothing panicked, and no guard granted
access through an error. These broke, and have tests in `noninterference.rs`:

| Find | Cause | Fix |
| --- | --- | --- |
| `OFFSET` showed an empty result instead of an error | It skipped an undecided row, which can stand for any number of rows | Such a row bypasses the offset |
| `HAVING count(*) FILTER (...) > 0` showed wrong counts | It dropped a group with a failed key, whose row other aggregates count | All aggregates of that group are errors |
| `ON c.value::int = i.id` and `value::int = :team` quoted another tenant's text | The failed test was the tenant condition | A test of several columns or parameters redacts its error. Redacting all conditions would hide the keys of unreadable rows |
| Another tenant failed `DISTINCT ON (team_id, ...)`, a limited union and a recursive lookup | The error replaced the tenant column, although it was equal in all rows | Such columns are traced through filters, maps, unions and recursions, and keep their values |
| A NULL tenant condition in a `CASE` branch or before `= true` excluded nothing | Those operands were evaluated as values | They are evaluated as conditions |

The reference evaluator had the first two mistakes too, since it implements the same rules. [X11](bugs/X11-failed-tenant-condition.md) remains.
