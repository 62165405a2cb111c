# H12: a bulk insert under a page with a total count exhausted memory

**Found by** an independent model that tested SQL.

**Symptom.** Inserting 100,000 rows under a page of 500 rows with a total count aborted an engine that had 3 GiB.

**Cause.** Each inserted row changed the count in all 500 rows. The output of a record is consolidated only at its end, and no limit
counted it. The script stopped failing because an instance may compute its views again instead of replaying a far larger record. That
choice ignores the fan-out: 1,000 inserted rows still queued 500,000 changes.

**Fix.** Once the output has four changes per row of the plan, beyond a constant, the instance discards its state and computes its views
at the end of the record. It emits their difference from the stored results, so no version is lost. This bounds the output for any
operator. Summing a count's changes per batch was rejected, since it gains only the batch length.

**Test.** `bound_the_output_of_a_record_that_changes_a_shared_count_many_times` in `dataflow`.

**Cost.** Such a record evaluates all views of its query, partition and lane again.
