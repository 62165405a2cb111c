# Errors as values

**Problem.** An operator failed its view as soon as an expression failed, so the status depended on the plan and on other tenants' rows
([X1](X1-error-from-another-tenant.md), [N80](N80-nested-condition-error.md)). Six special cases covered some shapes: predicates applied twice,
an order of fallible joins, an order of subqueries below `OR`, gates per row, deferred union columns, and a trace of each unreadable row.

| Option | Outcome |
| --- | --- |
| More ordering rules | No order suits two operands that can both fail |
| A subquery that predicts each failure | Built earlier: 20 s instead of 0.04 s ([N981](N981-failure-test-scans-the-inner-table.md)) |
| An error field in every row change | Not built: every query would pay for it |
| Error values, and hidden columns only where a condition can fail | Chosen |

**Design.** An error value has the encoding of an unreadable value. A row whose condition fails is kept, with the error in a hidden column.
The compiler tracks which variables can be errors, and adds operators only for those. `dataflow/src/operator/errors.rs` has the invariant.
The source records unreadable values per column, because one flag per table made all its join keys fallible.

**Row level security.** A policy can be one more conjunct of its table. No error survives a row that it rejects, wherever the planner puts it,
so errors need no barrier in the optimizer. The limits on intermediate rows and on iterations still count hidden rows, so a policy with a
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
