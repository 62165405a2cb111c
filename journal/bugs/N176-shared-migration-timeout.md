# N176: overlapping migrations share one timeout

**Found** by an independent model that checked recorded results against PostgreSQL.
A table that was missing for 3.5 s lost its subscriptions.

**Cause.** The delay of [N34](N34-migration-in-two-transactions.md) started with the first broken query.

**Fix.** Each further broken query restarts it.

**Test.** `give_each_of_two_overlapping_migrations_the_whole_timeout`.

**Cost and limits.** The earlier query fails as late as the newest, [up to a limit](N281-periodic-swap-postpones-refusal.md).
