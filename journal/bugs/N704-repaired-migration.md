# N704: the repair of a migration resets the queries of another table

**Found** by an independent model that tested the PostgreSQL source.
A renamed column failed a join. When it was renamed back, the join's other table was copied, and all its queries were reset.

**Cause.** The source stopped storing the columns that only the failed query read.

**Fix.** While a query does not compile, a table keeps its stored columns, if they stay exact.

**Test.** `reset_no_query_of_another_table_when_a_failed_join_is_repaired`.

**Limits.** A table that is copied or reloaded while the query fails loses those columns, and is copied again by the repair.
A table that only the failed query reads can leave the publication within `--migration-timeout`, and is then copied too.
