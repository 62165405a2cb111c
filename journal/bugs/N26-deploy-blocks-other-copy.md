# N26: a pending deploy keeps a migrated table waiting

**Found** by an independent model that tested the PostgreSQL source. Its queries waited until the copy of another table ended.

**Cause.** While a deploy was pending, tables were copied only for its queries, and switched only together.

**Fix.** A table without a live copy is first copied for the deployed queries, and switched alone. If that copy fails for a cause
that needs an operator, it is copied for the deploy, which may be the remedy.

**Test.** `copy_a_migrated_table_while_a_deploy_waits_for_another`.

**Cost and limits.** If the deploy reads further columns of that table, it is copied twice.
