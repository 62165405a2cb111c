# L6: a retried failover discards commits twice

**Found by** a model that reproduced the admitted and suspected bugs.

**Symptom.** A failover with a lag of 5 got 503, and was retried with the same `Idempotency-Key`, as the error says. Ten commits were
discarded.

**Cause.** The request ignored the key, and its first fork committed after the 503.

**Fix.** A deploy record first stores the key, the lag and the intended fork in the application, which no fork discards. The fork
remains the commit point. A retry returns it if the log has it, and otherwise performs it; after further commits it computes the
position again. `livejoin failover` always sends a key, and prints it on failure.

**Rejected.** A row of the system table would be discarded by the fork, or follow it without atomicity. A field in the fork record
would change the log's format.

**Test.** `discard_commits_once_for_a_repeated_failover` in `crates/primary`, and
`commands::discard_nothing_more_when_a_command_is_repeated` among the operations tests.

**Cost.** One more record per failover with a key.
