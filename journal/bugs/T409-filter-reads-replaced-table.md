# T409: a filter field read a table whose policies are replaced

**Found by** an independent model that tried to read hidden rows after the fixes of access.

**Symptom.** With `-- filter: has_note = EXISTS (SELECT FROM notes WHERE body LIKE :value)`, a client extracted another user's note. `540a432` has it too.

**Cause.** The check for `replaced_by_queries` bound only the shape without filters.

**Fix.** It also binds the shape of each single filter and order field.

**Test.** `refuse_an_unrestricted_query_of_a_table_whose_policies_are_replaced`.
