# N385: `check` accepted a guard whose parameter removed no row

**Found by** an independent model that tested the clients and guards.

**Symptom.** With the guard `SELECT count(*) FILTER (WHERE user_id = :jwt_sub) ... GROUP BY project_id`, a non-member read every board. A condition
in a selected subquery, a `CASE` or an outer join had the same effect.

**Cause.** [N135](N135-optional-and-list-parameters.md)'s check recognized two plans with a count, and not the mistake behind them.

**Fix.** One analysis replaces it. It collects the variables that can decide whether the guard has a row, and refuses a parameter or claim that is
not among them, unless it is only selected. For an operator that it does not model, it counts every variable, so it refuses no effective
condition.

The first fix exempted every selected parameter, so `SELECT :jwt_sub, m.role ... LEFT JOIN members m ON m.user_id = :jwt_sub` still passed. An
independent model that tested the fix found that.

**Test.** `refuse_a_guard_whose_parameter_or_claim_removes_no_row` in `sql`. The test of counts now expects the general message.

**Cost.** A guard that computes a column from an otherwise unused claim must drop that column.
