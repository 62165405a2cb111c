# N33: a collation in an inaccessible schema stops all queries

**Found** by an independent model that tested the PostgreSQL source. Both sources failed with "permission denied for schema" for a
table that no query read.

**Cause.** The source probed the collations of all columns by name.

**Fix.** Such a collation counts as unsupported, which refuses only the queries that depend on it, and names the `GRANT`.

**Test.** `ignore_an_unread_collation_in_an_inaccessible_schema`.

**Cost and limits.** None.
