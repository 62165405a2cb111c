# T3303: a backlog moved every second if only its samples were fast

**Found by** restoring the tests of the rules that [the comparison of log servers](../comparing-log-servers.md) had replaced. It is in no release, and was shown only with scripted servers.

**Symptom.** Every server sent the first bytes of a link quickly and the rest slowly. The reader changed its source 28 times in 30 s, and each change discards an incomplete answer.

**Cause.** The comparison kept a growing timeout for loads, and deleted that of backlogs together with its test.

**Fix.** Each move of an overdue backlog doubles the timeout until the backlog is empty, as in `540a432`. That leaves 4 changes in 30 s. A lagging feed still moves without a backoff, since deliveries wait for it.

**Test.** `wait_longer_after_each_move_of_a_backlog_that_slows_down_on_every_server` in `crates/reader`.
