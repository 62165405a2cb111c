# N641: `check` accepted guards on a part of a list, or without a table

**Found by** an independent model that tested the fix of N561.

**Symptom.** A client read another project through `ARRAY[(:ids)[1]] <@ :jwt_ids`, or with NULL through `SELECT 1 WHERE coalesce(:id = :jwt_id,
true)`.

**Cause.** Any array that was computed from the parameter counted as all of it. And the `WHERE` of a statement without `FROM` was skipped like the
gate of a subquery.

**Fix.** Only the whole array counts, and only a filter below a left join can be a gate. An alternative that tests one element by its
subscript is [N812](N812-guards-that-resemble-a-full-test.md).

**Test.** `refuse_a_guard_without_a_table_that_null_satisfies` in `crates/sql`, and the refusals of guards on arrays.

**Cost.** None.

**Replaced** by [guards that are safe by construction](../guards.md), with their tests.
