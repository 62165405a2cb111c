# T1101: a lookup by a parameter admits rows under `replaced_by_queries`

**Found by** an independent model that tested [the proof of guards](../guard-proofs.md). The build before that proof refused these queries, and `540a432` accepts them.

**Symptom.** `check` accepted `owner_id = :jwt_sub AND title LIKE :text OR EXISTS (SELECT FROM comments c WHERE c.issue_id = i.id AND body LIKE :text)`, which lacks parentheses,
and `owner_id = :jwt_sub OR project_id IN (SELECT project_id FROM members WHERE user_id = :user_id)`. On a cluster, a client read another user's issue.

**Cause.** A side of an `OR` without a claim proved all rows of its subqueries, also those that a client's parameter selects.

**Fix.** In a query without a guard, such a side proves nothing if it has a subject that a client chooses, and another one.
The test is `refuse_an_unrestricted_query_of_a_table_whose_policies_are_replaced`.
