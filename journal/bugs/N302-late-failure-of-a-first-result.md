# N302: a new subscription fails for a version that its connection has passed

**Found by** the checker of random histories, once in 21 runs.

**Symptom.** A query divided by zero at the version at which a tab subscribed to it, and for 73 more positions. Its engine was slow, so
`query_failed` arrived after an update 6 positions beyond those, at which the query no longer failed.

**Cause.** A failure was [fetched again](Q-failure-of-another-version.md) only if it was below the connection's version at the time of the request.
The first three tests of that guess did not show the error. Dropping the engine's packets for 150 ms showed it in 7 of 10 attempts, and in none with the fix.

**Fix.** A first result that failed below the version of its answer is evaluated again, also after `result_too_large`. The connection waits for that,
so that a repeated failure is reported in order. Each wait is twice as long as the previous attempt, and at least 500 ms, so a query that always
fails slowly is reported too. For a client that accepts suspension, there are at most two waits of 1.5 s.

**Failed attempts.** One wait of 500 ms: at a round trip of 800 ms to one engine, 8 of 36 errors still followed a later update. Waiting at the
connection's own version: the waits of two groups then added up to 3 s.

**Tests.** `ignore_the_failure_of_a_first_result_that_the_connection_has_passed`, `ignore_a_failure_below_the_other_first_results_of_its_subscribe`,
`report_no_slow_failure_after_an_update_at_which_the_query_succeeds` and `report_several_queries_that_always_fail_slowly_on_a_busy_connection`.

**Cost.** On a busy connection, a failing query is evaluated two or three times, and delays the other subscriptions by one evaluation ([N654](N654-retry-delays-its-connection.md)).

**Still open.** With suspension, a third failure that takes over 1.5 s can follow a later update. While its inputs change, a failure is known only for the
version at which the evaluation began. So it can be in order only if the other subscriptions wait, which suspension rules out, or if it is never reported.
The expected failure is `report_a_slowly_repeated_failure_before_a_later_update`.

Reporting that last failure as `unavailable` would be true, and clients would retry. It was rejected: a query that always fails slowly, which is the common case, would never get
its own code on a busy connection, and would be evaluated for ever. A further attempt only moves the case, since the gateway cannot tell the two apart.

One option remains, and was not built: the engine could keep a failed first result, apply the commits since its start, and report the failure at the newest version. That
needs views that live without a result, and cannot cover `result_too_large`, whose evaluation must stop at its limit.
