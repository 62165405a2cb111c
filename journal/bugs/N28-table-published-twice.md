# N28: a deploy fails with "already member of publication"

**Found** by an independent model that tested the PostgreSQL source. It failed whenever the catalog read took over 100 ms.

**Cause.** The copy was retried with the mapping from before the table was published, and the error counted as a missing
privilege.

**Fix.** SQLSTATE 42710 counts as a changed catalog, so the copy is retried.

**Test.** `report_no_setup_error_for_a_table_that_an_earlier_attempt_published`.

**Cost and limits.** None.
