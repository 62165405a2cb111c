# N264: after a restart, a new failover is taken for an answered retry

**Found by** an independent model that tested the fix of [L6](L6-retried-failover.md), which caused it.

**Symptom.** A retry without a key got 200, commits followed, and all nodes restarted. A new failover with the same lag returned the old fork.

**Cause.** The retry deadline stayed in the log, and only memory held that the retry had been answered.

**Fix.** The primary removes the deadline once it has answered the retry.

**Test.** `failovers::expect_no_further_retry_after_an_answered_one_and_a_restart` in `crates/primary`.

**Cost.** One more position after such a retry.
