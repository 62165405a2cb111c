# N241: `check` refused correct guards

**Found by** an independent model that tested the fix of N135, which caused it.

**Symptom.** `check` said that `project_id = :id AND (origin_id = :id) IS NOT TRUE` omits its condition for NULL, although it then selects
no row. It also refused `(string_to_array(:path, '/'))[1] = :jwt_sub` as the guard of `path = :path`, and a like guard on a jsonb filter.

**Cause.** Any boolean that NULL made true marked the parameter as optional, whatever the other conditions did. A parameter was a list if
the guard alone split or searched it.

**Fix.** Such a boolean is ignored in a part of the plan that has no row for NULL, and in a column that is only selected. A guard that has no
row for NULL needs no further check. An explicit `IS NULL` in the query always counts, since below `NOT EXISTS` an empty subquery admits every row.
Text or jsonb is a list only if the guarded query also reads its elements, other than by a subscript, a count or a search for a constant.

**Tests.** In `sql`: `accept_a_condition_that_null_satisfies_if_null_selects_no_additional_row` and
`accept_a_guard_on_a_part_of_a_value_unless_the_query_reads_the_value_as_a_list`.

**Cost.** A query that searches a text list by other means than its guard, such as `LIKE`, is accepted, as in the previous release.

**Replaced** by [guards that are safe by construction](../guards.md), with their tests.
