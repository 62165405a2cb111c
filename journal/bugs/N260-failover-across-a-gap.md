# N260: a retried failover discarded one commit too few

**Found by** an independent model that tested the fix of [A16](A16-restored-disks.md).

**Symptom.** A failover with lag 3, retried with its key after a restart of the log, discarded two commits.

**Cause.** The gap's record followed the stored intent, which therefore counted as outdated, and as a commit.

**Fix.** The comparison with the head skips the records of gaps.

**Test.** `discard_the_whole_lag_of_a_failover_that_is_retried_after_a_restart_of_the_log`.

**Cost.** None.
