# N547: a connection that waited for a new subscription was not `stale`

**Found by** an independent model that tested the promises.

**Symptom.** A client without suspension subscribed to a view that lagged by 8 s. Its connection stopped for up to 7.7 s, and got no `stale`.

**Cause.** Staleness was computed from the frontiers of the active subscriptions, which were current.

**Fix.** The version at which the connection waits counts as one of those frontiers.

**Test.** `report_staleness_while_a_connection_waits_for_a_new_subscription`.

**Cost.** A waiting connection is included in each check of staleness.
