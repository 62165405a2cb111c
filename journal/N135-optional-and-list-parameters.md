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
passed too. The check now substitutes each constant that the query compares the parameter with, its neighbors, `''` and `'%'`. A condition that is then true for
every row is analyzed like an array of all keys, so a guard that tests all of them, or excludes the value, stays accepted.

**A selected condition.** `SELECT is_admin, id FROM users WHERE id = :jwt_sub` admitted every user. A guard that only looks up the client's row, and names
nothing but booleans beside its key and constants, is refused. Its plan is that of a correct `SELECT * FROM members WHERE ...`, so the text decides.

**Given up: no complete fix exists.** `SELECT id, can_read FROM grants WHERE id = :id AND user_id = :jwt_sub` is a leak, and the same statement with
`is_pinned` for `can_read` is a correct guard. Only the author's intent separates them, so a check that refuses the first refuses correct guards that the
previous release accepted. In both cases the server does what the manual states: any row allows access.

**Tests.** `refuse_a_guard_whose_parameter_decides_only_the_selected_count`,
`refuse_a_shared_condition_that_null_or_one_element_of_a_list_satisfies`, `refuse_a_shared_condition_that_a_constant_disables`,
`accept_a_constant_that_disables_a_condition_if_the_guard_covers_it` and `refuse_a_guard_that_selects_its_condition_beside_another_column` in `sql`.

**Cost.** A correct `SELECT id, is_admin FROM users WHERE id = :jwt_sub`, meant for every user, must select 1.

**Expected failure** for what remains: `refuse_a_guard_that_selects_a_permission_beside_a_parameter`.
