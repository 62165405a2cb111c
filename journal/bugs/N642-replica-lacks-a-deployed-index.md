# N642: a replica does not build a deployed index before a failover

**Found by** an independent model that tested the fixes of deploys.

**Symptom.** A deploy added a query that needs a new index on a partition of 10M rows on disk. When its engine was killed, its tab got no update for 11 to 18 s,
on a heavily loaded machine. The query's first result took as long. Other connections waited 0.2 s, and no result was wrong.

**Cause.** The store builds a new index at its first read, and the replica that serves no view of the query never reads it. An earlier bug probably hid this:
the build counted as a stall, which moved the views and made the other replica build the index too.

**Fix.** The store builds every missing index of its inputs in the background, one layer at a time. It also does so after a restart, and for layers that a running
merge or load wrote with the earlier layout. A read still builds what it lacks, so a failed write pauses nothing else, and is retried after 60 s.
A job starts only with four times the size of its layer free: the first version filled a small disk at every retry. With less space, the first read builds the index, as before.

**Result.** With 3M rows, a failover took 0.9 s instead of 4.5 s.

**Tests.** `build_a_deployed_index_without_a_read`, `build_an_index_that_was_deployed_during_a_merge` and
`retry_the_build_of_a_deployed_index_without_pausing_other_writes` in `crates/store`.

**Cost.** Each replica sorts and stores a new index for all its partitions, also those that no view reads, on one of the four threads for loads. A first result can
wait for the build of another new index of the same layer. A failover during the build waits for its rest.
