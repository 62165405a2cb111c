# T703: an alternative without a claim opened a gate

**Found by** an independent model that tested the fixes of guards and clients.

**Symptom.** Under `replaced_by_queries`, `OR :is_admin` inside the subquery of a membership, and `:ids && :jwt_projects`, were accepted. `540a432` has it too.

**Cause.** One alternative with a claim sufficed, and only `ANY` was known to test a single element.

**Fix.** An alternative without a claim may read only parameters that another one tests against a claim. Only containment tests an array.

**Test.** `refuse_an_unrestricted_query_of_a_table_whose_policies_are_replaced`.
