# N135: `check` accepted guards that one special value satisfied

**Found by** an independent model that tested the clients and guards.

**Symptom.** Guard and query shared `coalesce(project_id = :value, true)` or `:id = 0 OR project_id = :id`, and a member of one project read
all. The guard `SELECT is_admin, id FROM users WHERE id = :jwt_sub` admitted every user.

**Cause.** The check looked for unsafe forms. Evaluating conditions with NULL and with candidate sentinels found some, but missed those beside
a join, and a wider rule refused correct guards ([N960](N960-sentinel-check-refuses-correct-guards.md)).

**Fix.** [Only safe forms are accepted](../guards.md): a guard selects constants, and the query uses a guarded parameter as a key.

**Tests.** `refuse_a_guarded_parameter_that_is_not_a_key` and `refuse_a_guard_whose_condition_removes_no_row` in `sql`.

**Cost.** A sentinel that the guard does cover needs `with :parameter`.
