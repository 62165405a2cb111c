# T1105: a row that either key selects admits both

**Found by** an independent model that tested [the proof of guards](../guard-proofs.md). `540a432` has it too.

**Symptom.** `check` accepted the guard `m.user_id = :jwt_sub AND m.project_id IN (:a, :b) AND (m.role = 'owner' OR can_read(:a, :jwt_sub) AND can_read(:b, :jwt_sub))`.
With this form, the owner of one project read any other on a cluster.

**Cause.** A row counted as chosen by the client only if all sides of an `OR` had the same key. So `m.role = 'owner'` counted as a side on claims alone, which admits everything.

**Fix.** It suffices that each side has some key. The test is `refuse_a_guard_that_can_hold_without_testing_a_key`.
