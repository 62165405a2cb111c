# A14: a gateway returns to the log that a restore replaced

**Found by** an independent model that tested the operator's procedures.

**Symptom.** After a restore to new addresses, the only engine of the restored log crashed. The gateway adopted the lost log from an
engine that had not been restarted, confirmed a discarded commit, and admitted a revoked user.

**Cause.** Once no engine followed its current log, the gateway accepted any other.

**Fix.** An engine's context says whether the engine is in contact with its log, and whether that log has a writer. `LogSuccession`
requires the contact for every switch. For a log that the gateway has left, or one without a higher timeline, it also requires the
writer. So an operator can still abandon a restore and return to the old directories.

**Test.** `backup::keep_a_gateway_on_the_log_that_its_log_servers_confirm` among the operations tests.

**Cost.** Results wait for an engine of the current log. A starting gateway requires the contact too, since it cannot tell a replaced
log from an unavailable one. So it does not become ready during an outage of the log.
