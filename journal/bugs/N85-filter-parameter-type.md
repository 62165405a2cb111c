# N85: `FILTER` typed a parameter before the aggregate's argument

**Found by** an independent model that tested the fix of A2.

**Symptom.** In `bool_or(created_at >= :since::timestamptz) FILTER (WHERE due_on >= :since::date)`, the parameter became a date
and lost its time.

**Cause.** The binder binds `FILTER` first, because it gates the subqueries of the arguments. PostgreSQL analyzes the arguments,
then `FILTER`, then `ORDER BY`.

**Fix.** The types that `FILTER` implies apply only after the arguments are bound, in aggregates and in window functions.

**Tests.** `infer_parameter_types_in_the_clause_order_of_postgres` in `differential`.

**Cost.** None.
