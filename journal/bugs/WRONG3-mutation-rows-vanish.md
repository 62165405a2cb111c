# WRONG3: rows of `livejoin.mutations` vanished

**Found by** two independent models, which tested the core and the operator's tools.

**Symptom.** After a deploy of another partition count, or a restore, recent mutations had no row.

**Cause.** A row was written once, to the partition of that time, and backups omitted its streams.

**Fix.** Before such a deploy the writer copies the rows to their new partitions, one bucket of 2 s per commit, and the rest in the commit that precedes the deploy. No view reads
a copy until then, so the query need not wait, and a cluster of mixed versions stays exact. The system row lists all partitions, and expiry deletes each. Backups include the streams.
A fork keeps the application but discards the copies, so the simulated primary lets the query wait across such a fork, and copies them again. That needs cluster version 13.

A PostgreSQL source does the same at any fork to before its newest deploy, when all tables wait too, and copies the rows at the end of that reload. That costs one commit with the
mutations of 5 minutes.

**Rejected.** A fixed count for that table: a log that starts with one partition would keep all clients on one pair of engines.

**Tests.** `keep_the_rows_of_mutations_when_the_partition_count_changes`, `list_the_mutations_from_before_a_change_of_the_partition_count`,
`list_the_surviving_mutations_after_a_failover_to_before_a_change_of_the_partition_count` and `restore_the_rows_of_mutations`.
