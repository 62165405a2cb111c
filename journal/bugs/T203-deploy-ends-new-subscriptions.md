# T203: a deploy without `allow_breaking` can end subscriptions

**Found by** an independent model that tested the operator's tools.

**Symptom.** A deploy over HTTP removed an unused query, and needed a routing or a copy. A tab subscribed to that query meanwhile, and its subscription ended with
`unknown_query`. A query that a concurrent deploy had added was removed without any check.

**Cause.** `serve_deploy` checks once that the queries are unused, and then submits the deploy with every breaking change allowed.

**Fix.** Such a deploy waits for an [approval](../further-columns.md#design) once it is ready. Its breaking changes are computed against the queries that are deployed then, and the
engines are asked again. A subscription that opens between their last report and the commit still ends, as any that comes later.

**Cost.** A deploy that removes a query without `allow_breaking` takes about 2 s longer.

**Tests.** `keep_a_query_that_gets_a_subscription_while_its_removal_is_pending` among the PostgreSQL tests, and `hold_a_deploy_that_removes_a_query_until_its_approval` in `crates/primary`.
