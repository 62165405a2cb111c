# A lagging source applies a new collation too early

**Found** as a lead by an independent model that tested the PostgreSQL source, and reproduced by the test below.
Versions from before `ALTER ... COLLATE` had the new order.

**Cause.** The catalog is newer than the stream, and a collation was no part of the revision.

**Fix.** The table waits until the stream has passed the LSN of the catalog that showed the change. The checkpoint keeps that LSN.

A collation that is changed and changed back between two checks leaves only a new version of the column's catalog row. The update is heap-only, and `C`
has no row in `pg_depend`, so no index entry counts it. So any new version of a stored text column's row starts the same wait.

**Tests.** `apply_a_collation_to_no_earlier_version` and `deliver_no_version_under_a_collation_that_was_reverted_between_two_checks`. The second replaces an expected
failure that required a copy or a reset, and compares every delivered version with PostgreSQL instead.

**Cost.** After `SET DEFAULT`, `SET NOT NULL` or a similar change of such a column, its table waits until the source has caught up, which
takes two deploys. Nothing is copied or reset.
