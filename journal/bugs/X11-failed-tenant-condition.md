# X11: a failed tenant condition excludes no row

**Symptom.** In `fields f JOIN sizes s ON s.id = f.value::int WHERE s.team_id = :team`, an invalid `value` of any tenant fails the views of all tenants.
So does a failed row in a `LIMIT` or window over all tenants, and an endless `UNION` recursion, if the tenant condition cannot enter it. The message quotes no value.

**Cause.** Nothing but the failed value says whose row it is, and an [error value](../errors-as-values.md) stands for any value. Some value would change the result.

**A limit, and no change of behavior.** PostgreSQL fails the join, the limit and the window under all 64 combinations of six planner settings, and quotes the foreign value.
Such a query has no result at that version, so any rows would break the first guarantee. The status can still disclose something: with `f.value LIKE :prefix`,
a client learns whether an invalid value has that prefix, as it would from PostgreSQL.

| Option | Outcome |
| --- | --- |
| Drop the row | Shows a result where PostgreSQL has none, and hides a tenant's own invalid rows |
| Refuse such queries at deploy | Nothing tells a tenant condition on `f` from another condition, and it would refuse released applications whose values are all valid |
| A row level security policy on `f` | Excludes the row, as any tenant condition on `f` does |

**Tests.** `find_no_postgres_plan_that_ignores_a_failed_tenant_condition` and `fail_without_a_value_if_another_tenant_decides_the_result` replace an expected failure that demanded a result.
