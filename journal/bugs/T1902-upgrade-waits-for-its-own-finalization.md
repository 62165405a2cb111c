# T1902: a rolling upgrade waited for its own finalization

**Found by** an independent model that tested the operator's tools.

**Symptom.** A deployed query was one that the two releases bind differently. The first upgraded source never became ready, and said to run `finalize-upgrade`, which refuses beside old nodes.
After a takeover, `status --check` failed for the rest of the upgrade. `check` had announced nothing.

**Cause.** The standby's check and the status counted that temporary refusal like any other.

**Fix.** The standby ignores it, a takeover does not wait for a migration because of it, `status` shows it as a notice, and `check` warns of it if the database has the slot.

**Test.** `pass_each_gate_of_an_upgrade_with_a_query_that_needs_its_finalization`.

**Cost.** The rollout continues while that query is unavailable. A source of the previous release still reports it as a problem.
