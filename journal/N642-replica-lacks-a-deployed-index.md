# N642: a replica does not build a deployed index before a failover

**Found by** an independent model that tested the fixes of deploys.

**Symptom.** A deploy added a query that needs a new index on a partition of 10M rows on disk. When its engine was killed, its tab got no update for 11 to 18 s,
on a heavily loaded machine. The query's first result took as long. Other connections waited 0.2 s, and no result was wrong.

**Cause.** The store builds a new index at its first read, and the replica that serves no view of the query never reads it. An earlier bug probably hid this:
the build counted as a stall, which moved the views and made the other replica build the index too.

**State.** Open; no fix has been attempted. Each replica should build the new indexes of a layout in the background. That needs a job that does not delay loads and
reads, and that retries on a full disk. Restarting the engines one after the other, while the query has a subscriber, builds the index on both.

**Test.** The expected failure `build_a_deployed_index_without_a_read` in `crates/store`.
