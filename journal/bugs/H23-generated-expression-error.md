# H23: a generated expression that fails on one row stops all tenants

**Found** by an independent model that tested the PostgreSQL source. The row started a reload, which failed on it again.

**Cause.** An error of the expression was an error of the session, and named time zones were unknown.

**Fix.** Since `953ba5e`, `compute_value` stores such a value as unreadable, which fails only the views that read it, and zones
are read from the database.

**Test.** `compute_a_generated_column_with_a_named_zone`, and `fail_only_the_views_that_read_the_value` for the effect of an
unreadable value. No test has a failing virtual column, which needs PostgreSQL 18.

**The remainder.** If rows were looked up by the column, its whole table waited, and its copy failed again every 10 s until the value changed.
The row is now stored, and only the queries with that lookup wait. The table's revision names one such row, the witness. Once that has changed, one copy shows whether
another is left. A count of such rows would save the copy, but every path of a write would have to read the row that it replaces, and the previous release would not maintain it.

**Tests.** `deliver_a_query_that_reads_no_lookup_column_with_an_unreadable_value` and `delay_only_the_lookups_until_the_last_unreadable_value_has_changed`.

**Cost and limits.** Correcting such rows one at a time can cause one copy each. Every query of a table relies on its partition column.
