# N44: the switch to or from a routing resets with `query_changed`

**Found by** an independent model that checked recorded histories.

**Symptom.** Ten rewinds to before a routing was complete gave 11 to 15 resets with reason `query_changed`, and none with `rewind`.

**Cause.** After a deploy, the gateway compared the whole `ViewSpec` to decide whether a subscription's result had changed. That includes
`is_confined`, which the withdrawal and the completion of a routing change.

**Wrong guess.** That the engine lost the reason when it evaluated a past result through an incomplete routing.

**Fix.** The gateway compares only the fingerprint and the parameters. The subscription then resumes, and the engine judges its handle.

**Test.** `recovery::switch_to_a_routing_and_back_without_a_reset` in `crates/gateway`.

**Cost.** None.
