# N174: an insert behind an open delete is lost

**Found** by an independent model that checked recorded results against PostgreSQL.
A large transaction inserted a key whose delete was still open. Both committed, and the row was missing.

**Cause.** The source assumed that open transactions lock their keys. But PostgreSQL logs an insert before it waits in the unique index. A buffer dropped the
insert as equal to the stored row, and in a stage the later delete removed it.

**Fix.** A transaction that adds a key which another row or buffer has is *contending* (`tables/contention.rs`). Its buffer keeps every write. If a
contending transaction is staged, the table is copied.

**Test.** `keep_a_buffered_insert_that_waits_for_the_delete_of_an_equal_row` and `keep_a_staged_insert_that_waits_for_the_delete_of_its_key`.
`keep_an_insert_that_waits_for_the_delete_of_a_row_that_a_backfill_lacks` covers the same race during a backfill, and needed no fix.

**Cost and limits.** One more lookup per insert, which was not measured.
