# T404: a client could satisfy a condition on a claim by itself

**Found by** an independent model that tried to read hidden rows after the fixes of access.

**Symptom.** Under `replaced_by_queries`, `:owner_id = :jwt_sub OR :is_admin` and `user_id = COALESCE(:view_as, :jwt_sub)` were accepted. `540a432` has it too.

**Cause.** Any condition on a claim and parameters counted as a test of all those parameters.

**Fix.** It uses the alternatives of [T403](T403-guard-holds-without-a-key.md). One element of an array tests no array.

**Test.** `refuse_an_unrestricted_query_of_a_table_whose_policies_are_replaced`.
