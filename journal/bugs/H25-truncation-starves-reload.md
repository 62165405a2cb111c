# H25: a periodic `TRUNCATE` starves a reload

**Found** by an independent model that tested the PostgreSQL source. Every snapshot was discarded at its end.

**Cause.** A change of any table during a snapshot discarded all tables. `953ba5e` made reloads rarer, which hid the bug.

**Fix.** The snapshot is deployed without the revisions of the tables that changed, may have changed, or gave way to DDL. Their
queries wait from the snapshot's first version on, until each is copied beside the stream.

**Test.** `keep_the_snapshot_of_the_other_tables_when_a_routed_parent_is_truncated`. The two tests of `snapshot_races.rs` now
expect that the table is omitted, where they expected a second snapshot.

**Cost and limits.** A source can be ready while such a table is still being copied.
