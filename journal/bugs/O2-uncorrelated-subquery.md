# O2: an uncorrelated subquery was evaluated per outer row

**Found by** an independent model that tested SQL.

**Symptom.** `NOT IN (top ten)` on 3,000 rows ended with `result_too_large`.

**Cause.** Operators keep state per binding of their scope, and the subquery was in the scope of the outer row. `953ba5e` fixed that for
`NOT IN` and `LEFT JOIN`. An uncorrelated `avg` inside a correlated count was still computed per outer row. It no longer reached the row
limit, so the script held, but 200 rows took 82,803 units of work.

**Fix.** A scalar subquery that starts a correlated one and reads only parameters gets its own scope, which all outer rows share.

**Test.** `evaluate_an_uncorrelated_subquery_once` in `dataflow` bounds the work of all three shapes.

**Cost.** One more join in such a plan.
