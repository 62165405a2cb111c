# T1801: a policy that read a table of settings ended a guarded query

**Found by** an independent model that tested the clients and connectors.

**Symptom.** After `ALTER POLICY ... USING (NOT is_draft OR (SELECT shows_drafts FROM settings WHERE id = 1))`, every subscription of a guarded query ended with `unknown_query`. `540a432` accepted that policy.

**Cause.** The rule that each table is joined to the guard's rows also applied to the tables of inlined policies, and LEAK9's fix had made it stricter below `OR`.

**Fix.** The rule skips them. A policy has no parameter, and only removes rows of its own table. The same condition in the query's own text stays refused, and the changelog lists it.

**Test.** `accept_a_guarded_query_whose_policy_reads_an_unjoined_table`.
