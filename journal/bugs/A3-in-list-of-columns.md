# A3: `IN` converted columns to a common type

**Found by** an independent model that tested the SQL layer.

**Symptom.** `'2024-06-01 09:00' IN (due_on, created_at)` and `weight IN (0.1, cost)` gave the opposite of PostgreSQL's
answer.

**Cause.** All items became one array. PostgreSQL does that only for items that read no column of the current query level.

**Fix.** Each other item gets its own `=`. An aggregate, window function or subquery counts as a column if it reads one.

**Tests.** `compare_each_column_of_an_in_list_separately` in `differential`.

**Cost.** None.
