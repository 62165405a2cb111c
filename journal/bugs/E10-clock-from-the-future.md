# E10: a clock that was once far ahead kept `now()` there

**Cause.** The stored time was a lower bound of the next, without a limit.

**Fix.** The time follows a step back of over 2 s, which views already handle for rewinds. A smaller one, as between two writers, still waits. The
timestamp of a replication origin can be arbitrarily old, so a commit moves the time back no further than to PostgreSQL's own clock. The first
attempt limited only commits with a known origin, and `keep_recent_rows_after_an_infinite_origin_time_without_an_origin_message` failed.

**Test.** `follow_a_clock_that_returns_from_the_future` in `crates/primary`.

**Independent test.** Another model stepped the clock back with libfaketime, by hours on PostgreSQL and by 20 minutes on the simulated primary. Open subscriptions and one-shot
queries followed each step, and were right after a restart of the source and after a rewind to before the deploy.
