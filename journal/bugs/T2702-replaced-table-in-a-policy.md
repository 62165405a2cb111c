# T2702: a replaced table opened the policy of another table

**Found by** an independent model that tested row level security. It is in `540a432` too.

**Symptom.** `documents` was in `replaced_by_queries`, and the policy of `comments` was `EXISTS (SELECT FROM documents ...)`. A guarded query of `comments` returned those of every document.

**Cause.** The policies of a replaced table were removed for all its uses, although no query can restrict a use within a policy.

**Fix.** The schema keeps them as `replaced_policies`, which apply within a policy. Such a use no longer counts as unrestricted.

**Test.** `apply_the_policies_of_a_replaced_table_where_another_policy_reads_it`.

**Cost.** If the replaced policies are not supported, the queries of the other table are refused until it is replaced too.
