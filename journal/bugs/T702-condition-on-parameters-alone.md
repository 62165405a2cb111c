# T702: any condition on a key counted as its test

**Found by** an independent model that tested the fixes of guards and clients.

**Symptom.** `project_id IN (:a, :b) AND :a <> :b` let a member of one project read two. `540a432` has it too.

**Cause.** A comparison tested its parameters even if it read no column and no claim.

**Fix.** Such a condition tests nothing if it reads several parameters, or is `IS NOT NULL`. `NOT` over `AND` has alternatives.

**Test.** `refuse_a_guard_that_can_hold_without_testing_a_key`.

**Still open.** A lookup `x.id = :a` counts as a test, although the permission below an `OR` may not reach `x`. So does `project_id BETWEEN :a AND :b`.
The expected failure is `refuse_a_guard_that_looks_up_two_keys_and_permits_either`.
