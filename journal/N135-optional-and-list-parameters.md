# N135: `check` accepted guards that NULL or one list element satisfied

**Found by** an independent model that tested the clients and guards.

**Symptom.** Guard and query shared `coalesce(project_id = :value, true)` or `project_id = ANY(string_to_array(:value, ',')::integer[])`.
A member of one project read another.

**Cause.** The check knew only `IS NULL` and `coalesce` of the bare parameter, and only arrays as lists.

**Fix.** It evaluates each operand of a condition with NULL for the parameter. One that is then true for every row makes the parameter optional.
Text that `string_to_array` splits is a list, and so is jsonb that `@>`, `<@` or `?` searches. That refused too much:
see [N241](N241-correct-guards-refused.md).

A guard that selects only the `count` of an outer join or of a subquery has a row also for 0. It is refused if a parameter or claim affects
nothing but that count. [N385](N385-untested-parameter.md) made that rule general.

**Sentinel values.** `:id = 0 OR project_id = :id`, `LIKE :pattern` and `project_id = CASE WHEN :p > 0 THEN :p ELSE project_id END` in both queries
passed too. The check now substitutes each constant that the query compares the parameter with, its neighbors, `''` and `'%'`. It refuses a guard on one table
whose comparison of a column is then true for every row, if the query then returns the rows of all keys and nothing else confines it. A wider rule refused
correct guards: see [N960](N960-sentinel-check-refuses-correct-guards.md).

**Given up: no complete fix exists.** `SELECT is_admin, id FROM users WHERE id = :jwt_sub` is a leak if it is meant for administrators, and correct if it is meant
for every user. A refusal of it was built and removed: only the author's intent separates the two, so it refused correct guards that the previous release accepted. The same
holds for a sentinel beside another tested parameter. In each case the server does what the manual states: any row allows access.

**Tests.** `refuse_a_guard_whose_parameter_decides_only_the_selected_count`,
`refuse_a_shared_condition_that_null_or_one_element_of_a_list_satisfies` and `refuse_a_shared_condition_that_a_constant_disables` in `sql`.

**Cost.** A guard with a sentinel that is meant to admit all keys needs `with :parameter`.

**Expected failure** for what remains: `refuse_a_guard_that_selects_its_condition_beside_another_column`.
