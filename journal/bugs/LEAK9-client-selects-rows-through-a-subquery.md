# LEAK9, E11, U28: the checker took a client's choice for a join

**Found by** an independent model that tested guards on the release, and a review of the code.

**Symptom.** `ON i.project_id = p.id OR i.id IN (SELECT ... WHERE issue_id = :selected)` was accepted, and read other projects (LEAK9). Under `replaced_by_queries`, any
condition with a claim restricted all tables, even `:jwt_sub IS NOT NULL` (E11). A guard on `lower(slug) = lower(:slug)` permitted every spelling (U28).

**Cause.** The checker followed values, but not the conditions that select a subquery's rows. The same mistake hid a parameter in a time bound, in a second unjoined table and in an
outer join's `ON`. The subquery of `< ANY` was skipped as if it were the copy with which `IN` tests for NULL.

**Fix.** [One rule for joins](../guard-dependencies.md), which `replaced_by_queries` uses too, and a comparison of the forms in which a guard and its query read the key.

**Still open.** A query that joins the wrong column, `with :p`, and what an explicit NULL test admits are the author's statements. The simulated primary stores no `livejoin.toml`,
so its stored unrestricted query is refused only at the next deploy. The expected failures are in `crates/sql/tests/expected_failures.rs`.

**Test.** `guards.rs` in `differential` and in `sql`; `refuse_an_unrestricted_query_of_a_table_whose_policies_are_replaced`.

**Cost.** Some accepted queries are now refused, also stored ones, each alone and without waiting for `finalize-upgrade`.
