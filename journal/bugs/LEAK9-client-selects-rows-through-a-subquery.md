# LEAK9, E11, U28: the checker took a client's choice for a join

**Found by** an independent model that tested guards on the release, and a review of the code.

**Symptom.** `ON i.project_id = p.id OR i.id IN (SELECT ... WHERE issue_id = :selected)` was accepted, and read other projects (LEAK9). Under `replaced_by_queries`, any
condition with a claim restricted all tables, even `:jwt_sub IS NOT NULL` (E11). A guard on `lower(slug) = lower(:slug)` permitted every spelling (U28).

**Cause.** The checker followed values, but not the conditions that select a subquery's rows. The same mistake hid a parameter in a time bound, in a second unjoined table and in an
outer join's `ON`. The subquery of `< ANY` was skipped as if it were the copy with which `IN` tests for NULL.

**Fix.** [One rule for joins](../guard-dependencies.md), which `replaced_by_queries` uses too, and a comparison of the forms in which a guard and its query read the key.

A table that only `<>`, `IS DISTINCT FROM` or `NOT IN (...)` joins now counts as unjoined, from cluster version 13 on. That is a cross join without a few rows, which was refused already.

**Still open.** No checker can refuse the rest without refusing safe queries, because each form has a safe use with the same text:

| Form | Its safe use |
| --- | --- |
| A join of the wrong column, as in `i.id = p.id` | Two tables with one row per user. Foreign keys cannot decide, since many schemas declare none, and a polymorphic reference cannot have one |
| A join by a range | A public table of tiers or rates. Nothing says which tables are public |
| `with :p`, a NULL test of an optional claim, `OR :id > 0` | They exist to admit more, and only the author knows how much |

The expected failure is `refuse_a_guarded_query_that_joins_a_column_of_another_meaning`. [E11](E11-unrestricted-query-of-replaced-policies.md) has the stored queries.

**Test.** `guards.rs` in `differential` and in `sql`; `refuse_an_unrestricted_query_of_a_table_whose_policies_are_replaced`.

**Cost.** Some accepted queries are now refused, also stored ones, each alone and without waiting for `finalize-upgrade`.
