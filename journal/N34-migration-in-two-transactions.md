# N34: a migration in two transactions ends subscriptions

**Found** by an independent model that tested the PostgreSQL source. `DROP TABLE`, and `CREATE TABLE` a second later, ended them
with `unknown_query`. With `76a3214` they waited.

**Cause.** `953ba5e` deployed a query's refusal at once.

**Fix.** For 5 s the source keeps the previous mapping and reports the changed tables as altered, as it does while a lock blocks
the catalog. Their queries wait, so none shows a version in between.

**Test.** `keep_a_subscription_through_a_migration_in_two_transactions`.

**Cost and limits.** A query that stays invalid fails 5 s later, and the other queries of the changed tables wait as long. The fix
is partial: a longer gap, a pending deploy or a reconnect of the source still ends the subscriptions. A complete one needs
gateways to keep a refused subscription suspended.

**Expected failure** for what remains: `keep_a_subscription_if_the_source_restarts_between_drop_and_create`.
