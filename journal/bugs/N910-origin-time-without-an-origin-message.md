# N910: an origin's time without an `Origin` message moves `now()`

**Found** by a developer model that checked a lead about an origin time of `infinity`.

**Symptom.** A transaction created a replication origin and committed with it, at a time in the future. `now()` jumped there for good, and recent
rows left their windows. An infinite time with an `Origin` message was handled.

**Cause.** `pgoutput` sends no `Origin` message if the catalog at the transaction's start lacks the origin's name. The time was then taken for the
server's own.

**Fix.** A commit time that is later than the message's send time counts as an origin's, and so is limited to the send time.

**Test.** `keep_recent_rows_after_an_infinite_origin_time_without_an_origin_message`.

**Cost and limits.** If the server's clock steps back between a commit and its delivery, `now()` at that commit is the earlier time.
