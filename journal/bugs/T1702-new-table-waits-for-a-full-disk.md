# T1702: one engine's full disk stalled a deployed query for 60 s

**Found by** an independent model that tested the core. It is also in `540a432`.

**Symptom.** A deploy made a query join a further table. Its tabs got no commit for 60 s, although the other replica had loaded that table.

**Cause.** For 60 s, an engine reported the load of a new table as a delay, and a gateway leaves only an engine that cannot serve a partition.

**Fix.** A gateway [also asks the other replica](../hedged-fetches.md) for a fetch that is overdue. The 60 s are gone, so the other queries' views stay where they are.

**Test.** `answer_a_first_result_from_the_other_replica_and_return_once_the_route_answers` in `crates/gateway`.
