# T702: any condition on a key counted as its test

**Found by** an independent model that tested the fixes of guards and clients.

**Symptom.** `project_id IN (:a, :b) AND :a <> :b` let a member of one project read two. `540a432` has it too.

**Cause.** A comparison tested its parameters even if it read no column and no claim.

**Fix.** Such a condition tests nothing if it reads several parameters, or is `IS NOT NULL`. `NOT` over `AND` has alternatives.

**Test.** `refuse_a_guard_that_can_hold_without_testing_a_key`.

**Remainder,** fixed by [the proof](../guard-proofs.md). A lookup `x.id = :a` counted as a test, although the permission below an `OR` did not reach `x`. So did `project_id BETWEEN :a AND :b`.
The test is `refuse_a_guard_that_looks_up_two_keys_and_permits_either`.
