# N302: a new subscription fails for a version that its connection has passed

**Found by** the checker of random histories, once in 21 runs.

**Symptom.** A query divided by zero at the version at which a tab subscribed to it, and for 73 more positions. Its engine was slow, so
`query_failed` arrived after an update 6 positions beyond those, at which the query no longer failed.

**Cause.** A failure was [fetched again](Q-failure-of-another-version.md) only if it was below the connection's version at the time of the request.
The first three tests of that guess did not show the error. Dropping the engine's packets for 150 ms showed it in 7 of 10 attempts, and in none with the fix.

**Fix.** A first result that failed below the version of its answer is evaluated once more. The connection waits up to 500 ms for that, so that a
repeated failure is reported in order.

**Tests.** `ignore_the_failure_of_a_first_result_that_the_connection_has_passed`, `ignore_a_failure_below_the_other_first_results_of_its_subscribe` and
`report_a_repeated_failure_before_a_later_update`.

**Cost and limit.** A failing query may be evaluated twice, and delays its connection by up to 500 ms. A slower second failure can still follow a later update:
a longer wait would delay the other subscriptions, and further attempts would never report a query that always fails slowly. `result_too_large` is not evaluated again.

**Expected failure** for what remains: `report_a_slowly_repeated_failure_before_a_later_update`.
