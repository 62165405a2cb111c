# T903: `check` accepts conditions whose outcome a client decides

**Found by** an independent model that tested the last fixes of access. `540a432` has it too.

**Symptom.** Each of these sent a hidden row. Under `replaced_by_queries`: `:u = COALESCE(:u, :jwt_sub)` and `:u = :jwt_sub + :d`. As the guard of a query with two keys:
`NOT (ARRAY[:a, :b] <@ :jwt_denied)`, `CASE WHEN NOT member(:a) AND NOT member(:b) THEN false ELSE true END`, and `:a IN (:b, :jwt_project)`.
With an optional claim, `title || CASE WHEN is_banned THEN NULL ELSE '' END` is accepted too. `:s <> ''` still counts as a test of `:s`.

**Cause.** The checker followed no polarity, and counted a parameter as tested by any comparison in which it is alone.

**Fix.** [One proof over the negation normal form](../guard-proofs.md). With an optional claim, an operand that the claim changes must never be NULL, or it counts as hiding the others.

**Test.** `refuse_a_guard_that_can_hold_without_testing_a_key`, and the generators `test_each_key_in_any_boolean_form_of_*` in `differential`.

**Cost.** With several keys, a range, a negation or a lookup is no test, so such a guard needs `with`. Guards are refused only from cluster version 13.
