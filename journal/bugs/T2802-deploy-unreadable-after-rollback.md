# T2802: a deploy stored a query that the previous release cannot compile

**Found by** an independent model that tested upgrades with the binary of `540a432`.

**Symptom.** Before the finalization, `SELECT t.label FROM (SELECT list_tags() AS label) t` could be deployed. After a rollback of the source and a copy of the table, new nodes answered with NULL
columns and a hidden row. Old nodes refused the query, and a new gateway beside old engines never answered it.

**Cause.** At cluster version 12, the binder used the corrected column names if the former ones failed or gave other rows. In the second case the releases also read different columns.

**The search for others.** The tests of `sql` and `differential` compile 13,291 applications. Each was stored at version 12, and decoded by the `sql` crate of `540a432` and by the present one.
The comparison covered acceptance, the fingerprint and the columns that are read, after the fix of the names.

| Of 16,419 queries | Before | After | Cause |
| --- | --- | --- | --- |
| Only `540a432` refuses | 16 | 0 | The rewritten analysis of a guard's joins accepts more, such as a policy that reads an unjoined table |
| Only `540a432` refuses | 2 | 0 | So does that of optional claims |
| The fingerprints differ | 1 | 0 | An `OUT` parameter without a name is now `column1` |
| Only this build refuses | 907 | 907 | [T2801](T2801-query-that-one-release-refuses.md) |

**Fix.** At version 12, a statement is refused unless the former names give the same rows, and an unnamed `OUT` parameter keeps its empty name. A query must also pass the two analyses of `540a432`,
which `guard/legacy` has unchanged. A condition for each known difference would have missed the others. The finalization accepts all these queries.

**Tests.** `refuse_a_query_that_the_previous_release_binds_differently_until_the_finalization`, `keep_the_empty_name_of_an_out_parameter_until_the_finalization` and
`refuse_the_guards_and_optional_claims_that_the_previous_release_refuses_until_the_finalization`. The finder's deploy is now refused.

**Cost.** A stored query whose rows depend on the alias (LEAK8, T704) is unavailable until the finalization, instead of being corrected at once. The copied analyses have 340 lines, until protocol 12 is removed.

**Not covered.** The comparison has no definitions from a PostgreSQL catalog, and no check of `replaced_by_queries`. An old source stores that check's refusal for all nodes.
