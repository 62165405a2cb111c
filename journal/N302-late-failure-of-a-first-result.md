# N302: a new subscription fails for a version that its connection has passed

**Open.** The checker of random histories found it, once in 21 runs.

**Symptom.** A query divided by zero at the version at which a tab subscribed to it, and for 73 more positions. Its engine was slow, so
`query_failed` arrived after an update 6 positions beyond those, at which the query no longer failed.

**Cause.** Not established. The guess was that a failure is [fetched again](Q-failure-of-another-version.md) only if it is below the
connection's version at the time of the request. Three tests of that in the gateway's state machine did not show the error, so there is no
expected failure yet.
