# N31: one row above 128 MiB stops all tables

**Found** by an independent model that tested the PostgreSQL source. The links to the log closed in a loop, also after the row was
deleted.

**Cause.** Values were limited, but rows were not, and a row must fit one frame.

**Fix.** The largest values of a row above 120 MiB are stored as unreadable, with their sizes, so only the views that read them fail. An update that
shrinks the row omits them, so the table is then copied. The first fix made the whole table wait instead.

**Tests.** `deliver_a_commit_to_a_query_that_excludes_a_row_above_the_frame_limit`, `fail_a_view_of_a_row_above_the_frame_limit_until_the_row_shrinks`,
`stop_only_the_table_of_a_row_above_the_frame_limit` and `omit_only_the_table_of_a_row_above_the_frame_limit_from_a_snapshot`. The first raises
`--transaction-bytes-max`, since a table also waits briefly for any staged transaction. The third keeps the default, and subscribes before the row is written.

**Cost and limits.** A view that reads such a value fails instead of waiting. Lookup columns are never omitted, so a table still waits if those alone exceed the limit.
