# T403: a guard held without testing one of its keys

**Found by** an independent model that tried to read hidden rows after the fixes of access.

**Symptom.** With `project_id IN (:left, :right)` as the guard of a query that compares two projects, one membership read both. So did `COALESCE`, `OR`, and `path = :org || '-' || :slug`. `540a432` has it too.

**Cause.** A parameter counted as tested if any condition of the guard read it.

**Fix.** [A proof](../guard-proofs.md) lists the parameters that each alternative of the guard tests, and the query's tables must be joined to those of every alternative.
Demanding every parameter in every alternative was rejected: it refuses "a member of the project, or an administrator of its team". `NULLIF` and `starts_with` now count as comparisons of the key.

**Test.** `refuse_a_guard_that_can_hold_without_testing_a_key`.

**Remainders,** fixed later. A key is followed through aggregates and windows, and a column that a recursion computes from its previous rows depends on every parameter of that recursion.
The tests are `refuse_a_guard_that_folds_its_key_in_an_aggregate` and `refuse_a_recursion_that_counts_from_a_key_up_to_an_unguarded_parameter`.
