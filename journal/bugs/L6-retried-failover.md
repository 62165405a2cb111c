# L6: a retried failover discards commits twice

**Found by** a model that reproduced the admitted and suspected bugs.

**Symptom.** A failover with a lag of 5 got 503, and was retried with the same `Idempotency-Key`, as the error says. Ten commits were
discarded.

**Cause.** The request ignored the key, and its first fork committed after the 503.

**Fix.** A deploy record first stores the key, the lag and the intended fork in the application, which no fork discards. The fork
remains the commit point. A retry returns it if the log has it, and otherwise performs it; after further commits it computes the
position again. `livejoin failover` always sends a key, and prints it on failure.

**Without a key,** a lag gets status 400. A retry and an intended second failover have the same bytes, and only the caller knows which it sends.

**Failed attempt.** To keep keyless requests working, `0a24ba4` guessed whether the first caller had got its result. It inspected the TCP acknowledgements of the
response, relayed the answer to all writers, and stored a retry deadline in the log. That took about 450 lines and five further fixes
([N263](N263-pause-before-failover-response.md), [N264](N264-answered-retry-after-restart.md), [N472](N472-close-counted-as-delivery.md),
[N631](N631-caller-that-closes-with-a-reset.md), [N671](N671-reset-from-the-network.md)), and still discarded twice when a proxy lost a response that it had acknowledged.
All of it is deleted, with the tests that those entries name.

**Rejected.** Taking each repeated lag for a retry would ignore intended failovers. A row of the system table would be discarded by the fork, or follow it
without atomicity. A field in the fork record would change the log's format.

**Tests.** `discard_commits_once_for_a_repeated_failover` and `require_an_idempotency_key_for_a_failover_with_a_lag` in `crates/primary`, and
`commands::discard_nothing_more_when_a_command_is_repeated` among the operations tests.

**Cost.** One more record per failover with a lag, and an upgrade step for callers without a key.
