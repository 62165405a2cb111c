# U44: resumed tabs never returned to their gateway

**Found by** a run of 35 minutes at the peak, and explained by an independent model that read the code.

**Symptom.** With equal tabs, gateways held 1.53M instead of 1.15M views. [Each reconnect added about 4%](../growth.md).

**Cause.** Only a new tab was sent to its partition's home. A tab that resumed elsewhere stayed there, while new tabs of its team opened the same views at the home.

**Fix.** `rebalancing.rs`: every 30 s, a gateway asks up to a twentieth of its tabs to move home, as in a drain. Each peer's report says whether it has room, and which partitions are crowded there.

| Rejected by argument | Why |
| --- | --- |
| Redirect a resume at once | It delays the recovery from a fault, and the home has often just failed |
| A crowded home sends a returning tab on | That tab would return again in every pass |
| A limit on a tab's moves | A tab that stays open for days would reach it. The waiting time doubles instead, for a client that cannot reach its home |

**Tests.** `move_a_resumed_tab_to_the_home_of_its_partition`, which was the expected failure, and those of the pace in `rebalancing.rs`.

**Cost.** After a reconnect of all tabs, up to 3,300 resumes per second at the peak for 10 minutes, which is a third of its churn. Each gateway reads each other's report every 30 s.
