# T203: a deploy without `allow_breaking` can end subscriptions

**Found by** an independent model that tested the operator's tools.

**Symptom.** A deploy over HTTP removed an unused query, and needed a routing or a copy. A tab subscribed to that query meanwhile, and its subscription ended with
`unknown_query`. A query that a concurrent deploy had added was removed without any check.

**Cause.** `serve_deploy` checks once that the queries are unused, and then submits the deploy with every breaking change allowed.

**State.** Open. No fix has been attempted. The request would have to carry the checked names, and be checked again after a wait. `livejoin deploy` and `"allow_breaking":
false` are not affected.

**Test.** The expected failure `keep_a_query_that_gets_a_subscription_while_its_removal_is_pending` among the PostgreSQL tests. The simulated primary has the same code,
and no test.
