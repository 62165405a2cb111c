# LEAK4: access continued after a role had lost a schema

**Found by** two independent models that changed privileges under running queries.

**Symptom.** After `REVOKE USAGE` on a schema of views, or a new owner of a schema or the database, the role's queries kept delivering.

**Cause.** The watched rows were a list of their own. It had a schema's ACL only for replicated tables, and no owner.

**Fix.** The resolver [records each lookup](../name-resolution.md), also one that finds nothing, and the source watches the row versions behind those.

**Tests.** `refuse_a_query_from_the_commit_that_takes_a_schema_from_its_role`, `return_to_the_deployed_schema_of_a_table_once_the_role_may_use_it_again`.

**Cost.** Each catalog check has a few index lookups per dependency.
