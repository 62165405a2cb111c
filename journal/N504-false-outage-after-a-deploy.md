# N504: `status` reported an outage after a deploy that added a routing

**Found by** an independent model that tested the operator's tools.

**Symptom.** For about 5 s it printed "No engine is ready, so no result is delivered", while queries took 10 ms.

**Cause.** An engine is not ready while it loads the routing, and the collector took that for not serving.

**Fix.** An engine with views counts as serving. It is still not ready and listed as catching up, because it has not loaded all its inputs: a rolling
restart must wait for that.

**Test.** `report_no_outage_while_a_loading_engine_serves_views` in `crates/monitor`.

**Cost.** None.
