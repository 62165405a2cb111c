# T1501: an added query is briefly unknown after the reply to its deploy

**Found by** an independent model that tested the product. It is open, and also in `540a432`.

**Symptom.** With the simulated primary, a request for an added query directly after status 200 of `POST /v1/admin/deploy` got `unknown_query`: 25 of 30 times on `13b1adcf`, and 23 of 30 on
`540a432`. After 20 ms, none did. The `deploy` command was not tested.

**Cause.** The primary replies at the commit, before the gateways have read it.

**Test.** The expected failure `subscribe_to_an_added_query_at_the_reply_to_its_deploy` in `crates/simulation`, where the gateway's links have a delay of 10 ms.
