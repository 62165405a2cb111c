# N823: a large transaction drops the columns of a failed query

**Found** by an independent model that tested the fixes of the PostgreSQL source.
While a join failed as in [N704](N704-repaired-migration.md), a transaction inserted 900,000 rows into its other table. The repair then
copied that table, and reset its queries.

**Cause.** The retained columns came from the checkpoint, which omits a table while a large transaction is applied to it.

**Fix.** They also come from the stream's live copies.

**Test.** `retain_the_columns_of_a_failed_join_during_a_large_transaction`. A first version with an open transaction passed without the
fix, since a table waits only from the commit on.
