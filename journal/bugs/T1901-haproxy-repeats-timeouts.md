# T1901: HAProxy ran a query that timed out 11 times

**Found by** an independent model that ran the guide's commands.

**Symptom.** Through the supplied file, a one-shot query that a gateway ends with `unavailable` after 5 or 30 s took 11 times as long, and ran on every gateway.

**Cause.** The retries of [TOOL1](TOOL1-haproxy-prefers-unavailable-gateways.md) follow status 503. A gateway gave that both to a request that it did not admit, and to one that failed later.

**Fix.** The file sends `Livejoin-Timeout-Status: 504`. An admitted query that ends as `unavailable` then gets 504, which HAProxy does not retry and returns as 503. A gateway that stops or is cut off still
answers 503. Always answering 504 would change the protocol, and HAProxy 2.6 cannot decide a retry by a header or by the elapsed time.

**Tests.** `test_run_a_query_that_times_out_once`, and `give_a_retrying_proxy_another_status_for_a_query_that_times_out` in `gateway_sockets.rs`.

**Cost.** A query that a gateway's own memory budget refuses after its admission is no longer tried on another.
