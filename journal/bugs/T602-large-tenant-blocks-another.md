# T602: one tenant held 85% of the pool, and another's single view was refused for good

**Found by** an independent model that tested the new memory admission.

**Symptom.** A team had 33 views of 15 MiB. Another team's view was refused in 16 of 16 attempts.

**Cause.** A large tenant gave way only above 90%, to a fetch that waited for admission. Large views stop at 85%, so the other view was admitted, blocked and refused. Besides, a round
ended a twentieth of the pool, which freed none of the lane's capacity ([T603](T603-unused-capacity-stays.md)).

**Fix.** A blocked hydration counts as a waiter, and the large tenant gives way before it is refused. A waiter with over half the bytes of the largest tenant does not count, so one huge
view cannot end the views of a smaller tenant. A round ends a third of the operator state of a tenant that has mostly that, so the lane is rebuilt. A demotion also applies to running hydrations.

**Test.** `answer_a_burst_of_one_tenant_and_then_admit_another` in `crates/livejoin/tests/applications/overload.rs`.

**Cost.** The large tenant loses more views than the other one needs: 19 of 33 in the case above, in two rounds.
