# N504: `status` reported an outage after a deploy that added a routing

**Found by** an independent model that tested the operator's tools.

**Symptom.** For about 5 s it printed "No engine is ready, so no result is delivered", while queries took 10 ms.

**Cause.** An engine was not ready while it loaded the routing, which it defers by 5 s, and the collector took that for not serving.

**Fix.** An engine that serves its partitions stays ready when a deploy adds inputs: every replica lacks them, and a fetch loads them on demand.
One that gains partitions is still not ready until it has loaded them, since the removal of a further engine must wait for that. The collector counts
it as serving if it has views.

**Tests.** `keep_an_engine_ready_after_a_deploy_adds_an_input` in `crates/simulation`, and `report_no_outage_while_a_loading_engine_serves_views` in `crates/monitor`.

**Cost.** `/readyz` does not show the loads of a deploy. `loading_input_count` in `/v1/node` does.
