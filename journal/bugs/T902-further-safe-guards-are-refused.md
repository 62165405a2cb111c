# T902: further safe guards and queries are refused

**Found by** an independent model that tested the last fixes of access. `540a432` accepts them.

**Symptom.** The guards `:topic LIKE 'public:%' OR ...` and `0 < ALL(:ids)` were refused. Three existing tests failed for the same reason.

**Cause.** The fix of T702 took every condition on parameters alone for no test.

**Fix.** That holds only for one on several parameters, and for `IS NOT NULL`. The test is `refuse_a_guard_that_can_hold_without_testing_a_key`.

[The proof](../guard-proofs.md) accepts `(:jwt_admin AND :all) OR owner_id = :jwt_sub` and `owner_id = CASE WHEN :jwt_admin THEN :u ELSE :jwt_sub END` under `replaced_by_queries`.
`split_part(:topic, '/', 1)` does not fold its key. The test is `accept_a_parameter_below_a_condition_on_claims`.

**Still open.** A percentage of two counts with an optional claim. The expected failure is `accept_a_percentage_of_counts_with_an_optional_claim`.
