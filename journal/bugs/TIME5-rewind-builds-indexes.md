# TIME5: the first rewind of a stored row sorts its whole input

**Found by** an independent model that [ran the benchmark at full size](../full-size.md).

**Symptom.** A rewind of 2 s delayed deliveries by 7.2 s, and a failover that lost 2 s by 4.4 s. The engines built about 5,000 indexes each time.

**Cause.** A change never reads its old row, so a rewind has to, by its primary key (`require_old_rows`). A base has that index only if a query uses it. Otherwise it is
sorted from all rows, and every view of the input waits. This is from the code and the test; the run at full size did not record which indexes were built.

**Fix.** No read by primary key builds an index (`row_locator.rs`). A layer with 16,384 rows or more already listed its row ids. Each now also has the key of
the row's entry in the layer's first index, so a row takes two seeks. A smaller layer is scanned once for all keys of a request, on another thread. A large layer that
`540a432` wrote, and a small one of over 32 MiB, are still sorted at their first such read.

**Options.** A primary index for every input would double the disk space and the merges of `comments`. Scans alone take time in proportion to the input.

**Cost.** About 20 bytes per row of a large layer.

**Tests.** `read_by_primary_key_without_building_an_index` in `crates/store` counts the bytes. `deliver_in_time_after_a_rewind_of_one_row_of_a_large_input` in
`crates/simulation` was the expected failure: on a slow disk, a delivery took 0.05 s beside 100 rows, and 7.8 s beside 8,000.
