# N21: a new partition that is loaded while detached lacks its rows

**Found** by an independent model that tested the PostgreSQL source.
One transaction created a partition, detached, loaded and attached it. Its rows never appeared.

**Cause.** The source ignored further reports of a known partition, and the catalog shows the same transaction for both attachments.

**Fix.** The report of an `ALTER TABLE` lists all children of its target. If it lacks one that the same transaction has attached, the table is copied.

**Test.** `copy_after_a_new_partition_was_loaded_while_it_was_detached`.

**Cost.** None.
