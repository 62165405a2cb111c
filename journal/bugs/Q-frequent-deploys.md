# Q: frequent deploys stall tabs without `stale` (partly fixed)

**Found by** a model that read the gateway's code, and reproduced in the simulation only.

**Symptom.** One of two engines was 0.5 s behind, and an unrelated query was deployed every 0.1 s. A tab of the slower engine got no update
until the deploys ended, after 4.9 s, and no `stale`.

**Cause.** A gateway takes each deploy from its fastest engine, and sends no version below it, since it does not keep the earlier queries
and guards. The slower engine never reached the newest deploy. Staleness followed only the frontiers, which were current.

**Fix.** A connection whose pending change is blocked in this way counts as detached, so it is `stale` after 2 s.

A subscription now has its own lowest version, which only a deploy that changes its views, or ends another subscription of the connection, raises.
That is exact only if the gateway has seen every deploy. So a context names the version of the deploy before its own. If that is above the gateway's
previous context, or there was a fork or a position gap, no result is sent below the new one, as before.

An engine that reads several deploys in one poll now sends a context for each. The earlier ones are those that it would have sent had it polled after each deploy, so the
gateway's rules are unchanged. It sends none for a deploy that a fork has followed, whose timelines it no longer has.

**Remaining.** The stall, reported as `stale`, if rewinds keep arriving more often than the lag of both replicas. The case of one lagging engine now passes, probably since the other answers its [overdue fetches](../hedged-fetches.md).

**Tests.** `deliver_while_deploys_are_more_frequent_than_the_lag_of_an_engine`, `deliver_while_frequent_deploys_arrive_in_pairs` and
`report_a_tab_as_stale_while_frequent_deploys_stall_it` in `crates/simulation`. The last now adds rewinds, since deploys alone no longer stall.
`deliver_while_forks_are_more_frequent_than_the_lag_of_an_engine` was the expected failure. Now that is `deliver_while_forks_are_more_frequent_than_the_lag_of_both_engines`.

**Cost.** One field in the link protocol, and 16 bytes per subscription. An engine that catches up sends each missed application to its gateways.
