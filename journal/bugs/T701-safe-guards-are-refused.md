# T701: the fixes of T403 to T405 refused safe guards and queries

**Found by** an independent model that tested the fixes of guards and clients. `540a432` does not have this bug.

**Symptom.** `COALESCE(project_role(:p), team_role(:t)) = 'admin'`, a `CASE`, an `IN` list, `ARRAY[:a, :b] <@ :jwt_projects`, and `title || CASE WHEN owner = :jwt_sub ...` with an optional claim were refused.

**Cause.** Only `OR` had alternatives, a gate used only what all of its alternatives test, and every strict function counted as a redaction.

**Fix.** Each value that an expression can select is an alternative. The joins are checked for each alternative of a gate. Comparisons, and `+`, `-` and `||` outside `jsonb`, redact nothing.

Two of its 13 cases stay refused, since the checker cannot prove them: `:t::int || '/' || :p::int`, and `count(*) = 2` over `IN (:a, :b)`. `with :p` accepts them.

**Tests.** `refuse_a_guard_that_can_hold_without_testing_a_key`, `refuse_an_unrestricted_query_of_a_table_whose_policies_are_replaced`, `refuse_an_optional_claim_whose_absence_can_widen_access`.
