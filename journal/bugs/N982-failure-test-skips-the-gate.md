# N982: the failure test of a nested subquery read another tenant's unreadable value

**Found by** an independent model that tested an attempt to fix [N80](N80-nested-condition-error.md), which caused it.

**Symptom.** A view of `(EXISTS (...) OR (SELECT ...)) AND team_id = :jwt_team OR is_public` failed once another team stored a two-dimensional array.

**Cause.** An enclosing connective gates only the subqueries that can fail. The subquery that tested for a failure counted as infallible, so it ran for every row.

**Fix.** The attempt was reverted.

**Test.** `ignore_an_unreadable_row_of_a_nested_subquery_that_an_outer_operand_excludes` in `dataflow`.

**Cost.** The forms of N80 that the attempt covered are open again.
