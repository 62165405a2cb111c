# K15: fetch answers counted toward no limit of a gateway

**Found by** a review of the documented exceptions, and then reproduced.

**Symptom.** One input lagged. One user opened 400 tabs, each with a query of that input and 255 results of 14 kB. The gateway grew to 1,485 MiB and refused
nothing, although one subject's limit is 512 MiB.

**Cause.** A connection holds its answers until the last one has arrived. Only answers from 16 KiB counted toward `--max-unsent-bytes`. And that limit was
not checked while active subscriptions fetched again, as after a failover, a rewind or a deploy.

**Fix.** Every answer counts until it is sent, and the check of lag applies the limit to a connection with a detached subscription. The same run now
peaks at 591 MiB, and 246 tabs get `rate_limited`. Without the lag, all 400 are answered, at 104 MiB.

Two rules keep this from refusing ordinary users. A subject may always hold 64 KiB, even if others have taken everything. A small answer in the
result cache does not count, since it would stay charged to its first subscriber.

**Tests.** `count_small_fetch_answers_that_wait_for_a_slow_view` and `limit_the_fetch_answers_of_active_subscriptions` in `gateway`.

**Cost.** One allocation per small answer. A connection whose subject exceeds its limit during a reset now gets `rate_limited`, as for first results.
