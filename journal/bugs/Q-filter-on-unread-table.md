# A row filter on an unread table stops all queries at the next reconnect

**Found** as a lead by an independent model that tested the PostgreSQL source, and reproduced by the test below.
The source refused the publication.

**Cause.** Any filter made the publication incomplete, but the catalog check covers only the tables that queries read.

**Fix.** Only their filters count. A deploy that reads a filtered table is refused.

**Test.** `ignore_a_row_filter_until_a_deploy_reads_its_table`.

**Cost and limits.** None.
