# WRONG10: a slow Python loop got old rows as current

**Found by** an independent model that tested the clients.

**Symptom.** With a body of 0.1 s and 40 commits per second, rows were 11 s old without a `stale_cause`.

**Cause.** Each message was one result, so messages aged in the socket's buffers, where a gateway does not measure.

**Fix.** A result is yielded only if the buffers were empty within 0.5 s, as an idle wait or the answer to a `describe` shows. Until then changes are merged. A backlog that may have blocked the gateway is followed by a resume. A reader task would not do, since a loop's body can block the event loop.

**Test.** `test_merge_the_changes_that_have_waited_for_the_consumer` and `test_resume_after_a_backlog_that_may_have_blocked_the_gateway`.

**Cost.** Up to four `describe` requests per second on a busy subscription, and five wake-ups per second on an idle one.
