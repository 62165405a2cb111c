# Q: frequent deploys stall tabs without `stale` (partly fixed)

**Found by** a model that read the gateway's code, and reproduced in the simulation only.

**Symptom.** One of two engines was 0.5 s behind, and an unrelated query was deployed every 0.1 s. A tab of the slower engine got no update
until the deploys ended, after 4.9 s, and no `stale`.

**Cause.** A gateway takes each deploy from its fastest engine, and sends no version below it, since it does not keep the earlier queries
and guards. The slower engine never reached the newest deploy. Staleness followed only the frontiers, which were current.

**Fix.** A connection whose pending change is blocked in this way counts as detached, so it is `stale` after 2 s.

**Remaining.** The stall itself. A connection would have to keep the application of its own version.

**Tests.** `report_a_tab_as_stale_while_frequent_deploys_stall_it` in `crates/simulation`. Expected to fail:
`deliver_while_deploys_are_more_frequent_than_the_lag_of_an_engine`.

**Cost.** None.
