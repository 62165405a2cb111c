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

**Limits.** The check still does not find every way around a guard, such as `project_id = CASE WHEN :p > 0 THEN :p ELSE project_id END`.
`SELECT is_admin, id FROM users WHERE id = :jwt_sub` is accepted and admits every user: its plan
is that of the correct guard `SELECT * FROM members WHERE ...`.

**Tests.** `refuse_a_guard_whose_parameter_decides_only_the_selected_count` and
`refuse_a_shared_condition_that_null_or_one_element_of_a_list_satisfies` in `sql`.

**Cost.** A correct guard on a jsonb list needs `with :parameter`.

**Expected failures** for what remains: `refuse_a_shared_condition_that_a_constant_disables` and
`refuse_a_guard_that_selects_its_condition_beside_another_column`.
