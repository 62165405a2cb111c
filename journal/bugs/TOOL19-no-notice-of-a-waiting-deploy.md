# TOOL19: `livejoin status` has no notice of a deploy that waits for a transaction

**Found by** an independent model that tested the operator's tools.

**Symptom.** A deploy's copy waited for an open transaction. `livejoin status` said `Healthy`, and only the source's log named the wait.

**Cause.** A source reports the waits of its deployed tables and its routings, and not the copies of a pending deploy.

**Fix.** The source's status has `pending_deploy`, with each table that the deploy waits for and why. `livejoin status` and the dashboard show it as a notice.
A deployed table whose copy waits for a transaction now says so too.

**Test.** `report_a_deploy_that_waits_for_an_open_transaction` among the PostgreSQL tests.
