# T1102: an overlap of arrays tests a key through another element

**Found by** an independent model that tested [the proof of guards](../guard-proofs.md). `540a432` has it too.

**Symptom.** `ARRAY[:b, :jwt_project] && project_ids` counted as a test of `:b`. On a cluster, a client read any project with it.

**Cause.** An operand with one key, besides claims and constants, counted as that key, although another element can match.

**Fix.** Where one element suffices, the key must be the only one. The test is `refuse_a_guard_that_can_hold_without_testing_a_key`.
