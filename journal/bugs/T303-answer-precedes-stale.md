# T303: a committed `mutate` was rejected after a gateway's pause

**Found by** an independent model that tested the fixes of the clients and of confirmations.

**Symptom.** After a pause of 3.5 s, 110 of 200 committed mutations got `outcome_unknown`, and their rows flickered. `540a432` has it too.

**Cause.** The gateway answered `describe` before its next check of staleness. The client took that round trip, with `live` results, as proof that the id was absent.

**Fix.** `description` and `refreshed` follow the same check as results do.

**Test.** `report_staleness_before_the_answer_to_a_request_that_has_waited_through_a_pause`.
