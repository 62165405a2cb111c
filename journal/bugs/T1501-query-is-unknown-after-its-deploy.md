# T1501: an added query is briefly unknown after the reply to its deploy

**Found by** an independent model that tested the product. It is also in `540a432`.

**Symptom.** With the simulated primary, a request for an added query directly after status 200 of `POST /v1/admin/deploy` got `unknown_query`: 25 of 30 times on `13b1adcf`, and 23 of 30 on
`540a432`. After 20 ms, none did. The `deploy` command was not tested.

**Cause.** The primary replies at the commit, before the gateways have read it.

**Fix.** The HTTP handlers of both writers reply once the monitor shows every ready gateway at the deploy's version, or after 5 s. The `deploy` command had such a wait already.

**Cost.** The reply takes 1 to 2 s longer, since the monitor collects once per second.

**Test.** `answer_an_added_query_at_the_reply_to_its_deploy` among the PostgreSQL tests. It replaces an expected failure of the simulation, which has no HTTP handler and no monitor.
`delay_the_reply_to_a_deploy_while_a_ready_gateway_lacks_it` in `crates/primary` covers the simulated primary, and the tests of `monitor` in `crates/runtime` cover the wait itself, on a paused clock.
