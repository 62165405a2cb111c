# X11: a failed tenant condition excludes no row

**Symptom.** In `fields f JOIN sizes s ON s.id = f.value::int WHERE s.team_id = :team`, an invalid `value` of any tenant fails the views of all tenants.
So does a failed row in a `LIMIT` or window over all tenants, and an endless `UNION` recursion, if the tenant condition cannot enter it. The message quotes no value.

**Cause.** Nothing but the failed value says whose row it is, and an [error value](errors-as-values.md) stands for any value. Some value would change the result.

**Open.** Dropping the row would also hide a tenant's own invalid rows, and show a result where PostgreSQL must fail. A tenant condition on `f` avoids it.

**Test.** `ignore_a_failed_join_key_that_leads_to_the_tenant` is an expected failure.
