# N610: a connection that waited for a new subscription was not `stale`

**Found by** a model that read the code for [N302](N302-late-failure-of-a-first-result.md).

**Symptom.** A client without suspension subscribed to a view that lagged by 5 s. Its connection stopped for that long, and got no `stale`.

**Cause.** Staleness was computed from the frontiers of the active subscriptions, which were current.

**Fix.** The version at which the connection waits counts as one of those frontiers.

**Test.** `report_staleness_while_a_connection_waits_for_a_new_subscription`. The case was not run on real processes.

**Cost.** A waiting connection is included in each check of staleness.
