# L6: a retried failover discards commits twice

**Found by** a model that reproduced the admitted and suspected bugs.

**Symptom.** A failover with a lag of 5 got 503, and was retried with the same `Idempotency-Key`, as the error says. Ten commits were
discarded.

**Cause.** The request ignored the key, and its first fork committed after the 503.

**Fix.** A deploy record first stores the key, the lag and the intended fork in the application, which no fork discards. The fork
remains the commit point. A retry returns it if the log has it, and otherwise performs it; after further commits it computes the
position again. `livejoin failover` always sends a key, and prints it on failure.

**Without a key,** which is all that `76a3214` documented, a retry at first still discarded twice. Such a request now stores an intent too.
A retry and an intended second failover have the same bytes, and differ in whether the first caller got its result. So the primary that
delivers the result reports that, and the log servers relay it to all writers. A primary that finds the fork at the log's head without that
report first stores a deadline, until which the same lag is a retry. A lost report thus discards less, never more.

**What remains, and is given up.** A response that the socket of the caller or of a proxy [has acknowledged](N472-close-counted-as-delivery.md), and that is lost afterwards.
No fix is possible. Take two runs with two keyless requests of the same lag each. In one, the caller reads the first response and wants a second failover. In the other, a
proxy loses that response after acknowledging it, and the caller retries. The cluster receives the same packets at the same times, so it acts alike in both. The API requires a second
fork in the first run, and none in the second. Only the caller knows which run it is in, and `Idempotency-Key` is how it says so. The same holds for
[a reset between the response's first byte and the rest](N671-reset-from-the-network.md).

**Rejected.** Requiring a key would break every program that follows the first manual. Taking each repeated lag for a retry would ignore
intended failovers. A record for the delivered result would take the position after the fork. A row of the system table would be discarded by the fork, or follow it without atomicity. A field in the fork record
would change the log's format.

**Tests.** `discard_commits_once_for_a_repeated_failover`, `discard_commits_once_for_a_failover_that_is_retried_without_a_key` (a fault at
every step) and `discard_further_commits_for_a_failover_that_follows_an_answered_one` in `crates/primary`, and
`commands::discard_nothing_more_when_a_command_is_repeated` among the operations tests.

**Cost.** One more record per failover with a lag, and one report per heartbeat. If all primaries and log servers restart between an
answered failover and the next commit, a keyless one with the same lag in the next 5 minutes returns the earlier fork.
