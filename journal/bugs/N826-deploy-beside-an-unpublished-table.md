# N826: a deploy waits without output while a deployed table is unpublished

**Found** by an independent model that tested the fixes of the PostgreSQL source.
A migration replaced a table, which the source's role could not publish. `livejoin deploy` of a change to another table's query gave
no result within 60 s. Only `waiting_tables` in `/v1/node` and the source's log named the `ALTER PUBLICATION`.

**Cause.** `report_copy_failure` fails a deploy only for a table that the deploy adds or changes, but `switch_copies` awaits all its tables.

**Fix.** A deploy no longer awaits a table whose copy has failed, if only unchanged queries read it, which wait already. If a new or changed query
or its guard reads it, the next failed copy fails the deploy with its error. A copy for other columns than the deploy's does not, since the
deploy may be the remedy.

**Test.** `answer_a_deploy_while_a_deployed_table_is_unpublished`.

**Cost.** Such a failure comes with the next attempt to copy, after up to 10 s.
