# TIME5: the first rewind of a stored row sorts its whole input

**Found by** an independent model that [ran the benchmark at full size](../full-size.md).

**Symptom.** A rewind of 2 s delayed deliveries by 7.2 s, and a failover that lost 2 s by 4.4 s. The engines built about 5,000 indexes each time.

**Cause.** A change never reads its old row, so a rewind has to, by its primary key (`require_old_rows`). A base has that index only if a query uses it. Otherwise it is
sorted from all rows, and every view of the input waits. This is from the code and the test; the run at full size did not record which indexes were built.

**State.** Open. No fix has been attempted. Storing that index for every input costs disk space and writes.

**Test.** The expected failure `deliver_in_time_after_a_rewind_of_one_row_of_a_large_input` in `crates/simulation`. On a slow disk, a delivery takes 0.05 s beside 100
rows, and 7.8 s beside 8,000.
Only 2 of 8 seeds of the engine showed that, for a reason that was not examined, so the test tries several.
