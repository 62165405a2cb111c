# T105: one table that could not be replicated blocked every deploy

**Found by** an independent model that tested the connectors.

**Symptom.** After `REPLICA IDENTITY NOTHING` on one table, a deploy that changed only a query of another one was refused.

**Cause.** A deploy failed for the problem of any table, before the rule for tables that cannot be copied applied.

**Fix.** `check_deployable` applies the same rule: such a table keeps waiting, unless a new or changed query reads it.

**Test.** `deploy_beside_a_table_that_cannot_be_replicated_unless_a_changed_query_reads_it`.

**Cost.** None.
