# T1703: a query that read a further column waited for one engine's stuck reload

**Found by** an independent model that tested the core. It is also in `540a432`.

**Symptom.** The changed query's tabs got no commit for as long as one engine had a slow link or hung writes. The other engine had replaced its rows in 0.4 s.

**Cause.** The old input stays loaded during its replacement, so the engine reported the partition as current while the fetches waited.

**Fix.** A gateway [also asks the other replica](../hedged-fetches.md) for a fetch that is overdue.

**Test.** `answer_a_first_result_from_the_other_replica_and_return_once_the_route_answers` in `crates/gateway`.
