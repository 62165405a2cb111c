# T2001: a resume across the copy of an emptied partition was reset

**Found by** an independent model that tested deploys. It came with [equal copies](../further-columns.md#design), and was never released.

**Symptom.** A tab was offline while the last rows of its partition were deleted and a deploy copied the table. Its resume got a `query_changed` reset, with the right rows.

**Cause.** A load's rows count as valid from the position of their newest change. A copy has no tombstone of a row that was deleted before it, so the empty copy passed for the table at
every earlier position. The resume's checksum caught that.

**Fix.** The rows of a copy count as valid only from its `start_position`.

**Test.** `resume_across_the_copy_of_a_partition_that_has_become_empty` among the PostgreSQL tests.
