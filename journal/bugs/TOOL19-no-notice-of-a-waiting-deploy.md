# TOOL19: `livejoin status` has no notice of a deploy that waits for a transaction

**Found by** an independent model that tested the operator's tools.

**Symptom.** A deploy's copy waited for an open transaction. `livejoin status` said `Healthy`, and only the source's log named the wait.

**Cause.** A source reports the waits of its deployed tables and its routings, and not the copies of a pending deploy.

**State.** Open. No fix has been attempted.

**Test.** The expected failure `report_a_deploy_that_waits_for_an_open_transaction` among the PostgreSQL tests.
