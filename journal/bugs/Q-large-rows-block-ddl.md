# A copy of rows above 4 MiB does not give way to DDL

**Found** as a lead by an independent model that tested the PostgreSQL source, and reproduced by the test below.
The statement waited for the whole copy.

**Cause.** Such a row always left its `FETCH` unfinished, and the test for waiting statements used the same connection.

**Fix.** During a `FETCH`, the test uses a new connection.

**Test.** `abandon_a_copy_of_large_rows_for_a_waiting_statement`. Its first version passed without the fix, because its `REINDEX` changed the primary key.

**Cost and limits.** A short connection per 4 MiB of such rows.
