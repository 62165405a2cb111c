# A lagging source applies a new collation too early

**Found** as a lead by an independent model that tested the PostgreSQL source, and reproduced by the test below.
Versions from before `ALTER ... COLLATE` had the new order.

**Cause.** The catalog is newer than the stream, and a collation was no part of the revision.

**Fix.** The table waits until the stream has passed the LSN of the catalog that showed the change. The checkpoint keeps that LSN.

**Test.** `apply_a_collation_to_no_earlier_version`.

**Cost and limits.** A collation that is changed and changed back between two catalog checks is not noticed.

**Expected failure** for what remains: `copy_after_a_collation_was_reverted_between_two_checks`.
