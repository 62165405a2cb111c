# N80: a cast below `OR` or `NOT` quoted another tenant's value

**Found by** an independent model that tested the fix of X1.

**Symptom.** With `WHERE id = :id AND ((value::int > 3 AND team_id = :jwt_team) OR is_public)`, a client could choose another
team's row and read its value in the error.

**Cause.** The fix of X1 ordered only top-level conjuncts. Nested `AND` and `OR` ran from left to right and stopped at an error.

**First fix.** They raise an operand's error only if no other operand decides the result. In a condition, where only true matters, a
NULL operand can decide it too. The result is the same for every value that the failing operand could have had. A subquery that
can fail is now also gated by the later operands that have no such subquery.

That first fix left operands that both have such a subquery in their written order. If one of them tests a claim, they now run in this
order: those that can fail only by their row count or a parameter before those that can fail on a value, and within each, those that test a claim first.

**Failed attempt.** No fixed order suits two operands that both test a claim, or a subquery that returns two rows. So each such subquery got a second, infallible
subquery that told whether it would fail. For those rows only, a copy of the later operands with a claim ran first. That test read all inner rows for each outer row
([N981](N981-failure-test-scans-the-inner-table.md)), and escaped the tenant's gate ([N982](N982-failure-test-skips-the-gate.md)). Both need no invalid
cast, so they were worse than this bug, and the attempt was reverted. Evaluating a muted copy of each operand as the other's gate was rejected: two failing operands would hide each other.

**Fix.** A subquery's [error is a value](../errors-as-values.md), so the gates and their order are gone.
`ignore_an_invalid_value_between_two_fallible_subqueries_with_claims` was the expected failure.

**Tests.** `ignore_an_invalid_value_that_a_nested_condition_excludes` and `ignore_an_invalid_value_that_a_later_fallible_subquery_excludes` in `differential`.

**Cost.** The remaining operands are evaluated after an error. Some statements that fail in PostgreSQL's plan return rows.
