# K8: two lagging replicas of one shard stop all commits (open)

**Found by** the developer of the log, as the price of a fix for lost shards.

**Symptom.** With five log servers as processes, two non-voters were paused. After 32 MiB of records, all requests got 503, although no record
had a part on those servers. Commits continued once they resumed. With one paused server, all 60 MiB committed. Nothing is lost.

**Cause.** Until two replicas of a shard have applied a record, only that record says which parts the shard must have. The voters keep such records
in memory and in each Raft snapshot, so their size is bounded.

**Why it stays.** Trimming them would let one more lost disk lose acknowledged parts, which
`keep_a_shard_when_more_records_are_proposed_than_a_snapshot_holds` guards against. A higher bound only moves the threshold. A fix needs voters
that keep these records on disk and send them in pieces. That was not built. It would help only until a commit touches the shard, if its two
replicas are down, and the log promises to continue after the loss of one server.

**Test.** `scenarios::keep_committing_while_two_replicas_of_a_shard_lag` is the expected failure.
