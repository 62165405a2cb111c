# N825: a replicated commit sets `now()` to the clock of its origin

**Found** by an independent model that tested the fixes of the PostgreSQL source.
After a replicated commit with a time 10 minutes ahead, a query for the last 5 minutes was empty.

**Cause.** `pgoutput` sends the origin's time as the commit's, and the time never decreases.

**Fix.** The time of a commit that is streamed or has an `Origin` message is limited by the time at which PostgreSQL sent it, and
postpones no tick.

**Failed attempt.** The `Origin` message alone missed a streamed transaction that starts with a logical message.

**Rejected.** Ignoring that time would put a replicated row with `DEFAULT now()` in the future at its own version.

**Tests.** `keep_recent_rows_after_a_commit_whose_origin_is_ahead`, `keep_recent_rows_after_a_streamed_commit_without_an_origin_message`.
