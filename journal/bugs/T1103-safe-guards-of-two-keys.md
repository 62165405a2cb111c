# T1103: safe guards of two keys are refused

**Found by** an independent model that tested [the proof of guards](../guard-proofs.md). `540a432` accepts them.

**Symptom.** A guard that applies one of these to each of two keys is refused, if the query needs both. A deployed one worked through a rolling upgrade, and its subscriptions ended with
`unknown_query` at `finalize-upgrade`, which did not announce that and cannot be undone. So did those of every other query that only version 13 refuses.

**Fixed: the finalization.** The active writer compiles the deployed queries at the new cluster version first, and refuses if one that is served now would be refused
(`Application::check_cluster_version`). A deploy must not pass between the check and the change: the simulated primary repeats the check for the application that it raises,
and a source refuses while a deploy is pending. The tests are in `finalization.rs`, one per upstream. The cost: a query with a real leak stays served until it is corrected,
and delays the other fixes that need version 13. An option to force it was rejected, since `deploy --allow-breaking` without the query does the same.

**Fixed: arrays.** `:a = ANY(ARRAY(query))` and `ARRAY[:a, :b] <@ ARRAY(query)`. The empty array of a query without rows counted as a way in which the guard holds,
and `ANY` did not count as needing an array.
The test is `refuse_a_guard_that_can_hold_without_testing_a_key`.

**Still open.** The normal form has no equality for these:

- `:jwt_roles ->> :a = 'admin'`, `acl ->> :jwt_sub = 'read'`, `array_position(:jwt_projects, :a) IS NOT NULL` and `level <= :jwt_level`.
- A recursion over the ancestors or descendants of a project.
- `coalesce(get_role(:a, :jwt_sub), 'none') <> 'none'`, and `coalesce(m.role, t.role) IS NOT NULL` over two outer joins.

The expected failures are `accept_a_guard_that_looks_up_two_keys_in_a_json_claim` and `accept_a_guard_that_finds_two_keys_by_a_recursion`.
