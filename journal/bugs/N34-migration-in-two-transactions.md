# N34: a migration in two transactions ends subscriptions

**Found** by an independent model that tested the PostgreSQL source. `DROP TABLE`, and `CREATE TABLE` a second later, ended them
with `unknown_query`. With `76a3214` they waited.

**Cause.** `953ba5e` deployed a query's refusal at once.

**Fix.** For 5 s the source keeps the previous mapping and reports the changed tables as altered, as it does while a lock blocks
the catalog. Their queries wait, so none shows a version in between.

After a reconnect there is no previous mapping, and a pending deploy needs the new one. The source then keeps the deployed schema, and marks the
tables of the broken queries as waiting. The delay is `--migration-timeout`, so the tests do not depend on it.

**Tests.** Those of `split_migrations.rs` among the PostgreSQL tests.

**Cost and limits.** A query that stays invalid fails after the timeout, and the other queries of its tables wait as long. After a reconnect or
during a deploy, the other tables or columns that only it reads are copied again.

**Expected failure** for what remains: `keep_a_subscription_for_a_minute_between_drop_and_create`.
