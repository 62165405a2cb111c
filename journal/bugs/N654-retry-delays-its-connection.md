# N654: the retry of a slow failure delays its whole connection

**Found by** an independent model that tested the promises.

**Symptom.** A client without suspension had a view with 10 commits per second, and subscribed to a self-join that ends with `result_too_large` after 10 s.
The first view was then `stale` for 8 to 11 s, and the error came after 20 to 24 s instead of 12 s. With suspension, the delay was 1.5 s.

**Cause.** Since the fix of [N302](N302-late-failure-of-a-first-result.md), a first result that failed at a version that its connection has passed is evaluated again,
and the connection waits for that. The gateway cannot tell that no commit has changed the failed view's inputs.

**Rejected.** A limit on the wait, or no retry after `result_too_large`: an error could again follow an update at which the query succeeds, which is a wrong answer.

**Not tried.** The engine could report the last version up to which the inputs of a failed view are unchanged. That changes the link protocol, and helps only while they are.

**Test.** The expected failure is `update_a_view_during_the_retry_of_a_slow_failure_without_suspension` in `crates/gateway`.
