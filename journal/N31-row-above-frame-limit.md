# N31: one row above 128 MiB stops all tables

**Found** by an independent model that tested the PostgreSQL source. The links to the log closed in a loop, also after the row was
deleted.

**Cause.** Values were limited, but rows were not, and a row must fit one frame.

**Fix.** A row above 120 MiB discards the copy of its table. Only that table waits, with the cause in `waiting_tables`, and it is
copied once the row is smaller or gone. Marking single values as unreadable was rejected: an update that shrinks the row omits
them.

A snapshot omits such a table, and one with an unreadable value in a lookup column, so the other tables are served.

**Tests.** `stop_only_the_table_of_a_row_above_the_frame_limit` and `omit_only_the_table_of_a_row_above_the_frame_limit_from_a_snapshot`.

**Cost and limits.** All queries of the table wait. The margin refuses rows of 120 to 128 MiB, which could fit a frame.

**Expected failure** for what remains: `deliver_a_commit_to_a_query_that_excludes_a_row_above_the_frame_limit`.
