# E6: an ordered sum of floats differed from PostgreSQL's

**Symptom.** `sum(x ORDER BY id)` of 1e16, 1 and -1e16 was 1, and is 0 in PostgreSQL.

**Cause.** livejoin adds exactly, and ignored the order. PostgreSQL rounds after each row, so an order defines its result.

**Fix.** A `sum` or `avg` of floats is refused if it or its window has `ORDER BY`. The message names `x::numeric`. Following the order would
add up the whole group again for each change.

An independent model got the same difference with `sum(DISTINCT x)`, whose values PostgreSQL always sorts, so that is refused too. A sum over a sorted subquery
also differs. It stayed accepted at first, since the average of the last ten rows is a common query, and is refused from cluster version 13. Only values that come from such a subquery count:
refusing every inherited order would also refuse an average per day of a `generate_series`. The differential generator counts the refusal as a documented limit.

**Test.** `refuse_an_ordered_sum_of_floats` in `sql`.
