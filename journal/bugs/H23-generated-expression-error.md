# H23: a generated expression that fails on one row stops all tenants

**Found** by an independent model that tested the PostgreSQL source. The row started a reload, which failed on it again.

**Cause.** An error of the expression was an error of the session, and named time zones were unknown.

**Fix.** Since `953ba5e`, `compute_value` stores such a value as unreadable, which fails only the views that read it, and zones
are read from the database.

**Test.** `compute_a_generated_column_with_a_named_zone`, and `fail_only_the_views_that_read_the_value` for the effect of an
unreadable value. No test has a failing virtual column, which needs PostgreSQL 18.

**Cost and limits.** If rows are looked up by the column, its whole table waits. `deliver_a_query_that_reads_no_lookup_column_with_an_unreadable_value`
is an expected failure. Only the queries with that lookup would have to wait, but the source would then need a second copy to learn when the last such value is gone.
