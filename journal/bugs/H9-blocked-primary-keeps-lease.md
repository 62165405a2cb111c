# H9: a primary that cannot commit keeps its lease

**Found by** an independent model that tested the log.

**Symptom.** The active primary reached only the leader. Nothing committed, and the standby never took over.

**Cause.** Heartbeats to the leader renew the lease, but parts that are not sent through the leader need a second replica.

**Fix.** Both writers release the epoch once their oldest record has made no progress for 5 s beside a responsive leader, while some
server is unreachable. Stored parts count as progress, so a large record on a slow link is not abandoned. Without a leader, or with all
servers reachable, another writer would do no better, and a release would only discard work such as a PostgreSQL snapshot.

**Test.** `stalls::hand_over_from_a_primary_that_reaches_only_the_leader` in `crates/primary`.

**Cost.** While a shard has no quorum for any writer, each commit to it causes a takeover after 5 s. The timeout quadruples
with each takeover after which nothing commits, because every attempt leaves its parts in the servers' memory.
