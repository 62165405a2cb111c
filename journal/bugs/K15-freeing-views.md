# K15: freeing views stalled an engine

**Found by** a review of the documented exceptions, and then reproduced.

**Symptom.** One connection closed with 40 views of 99,000 rows, each with a subquery per row. The engine answered nothing for about 5 s, and
its gateway closed the connections of all tenants.

**Cause.** A view that was not the last of its lane was freed at once, and an engine drops up to 128 views in one poll. A restart or a failing commit
likewise discarded all views of a lane in one step.

**Fix.** In a large lane, that state becomes garbage, which the lane frees in its own turns before it does any other work
(`circuit/garbage.rs`). So no operator sees a partly freed binding. A new view with the parameters of an ended one clears that root first.

That alone left 2 s for one view with 1.2M window partitions, so those are freed in slices too.

**Limits.** One step still frees the other rows of one query block, which took 0.34 s for 890,000 groups.

**Not reproduced.** On `5d05f6e`, another tenant's longest delivery was 0.08 s during the first result of 99,000 rows with equal sort keys of
100 bytes, and 0.06 s during a rewind of 900,000 inserts outside that view.
After the fix, it was 0.8 s while a commit reordered 8 views of 99,000 rows, and 0.18 s during the rewind of three such commits.

**Tests.** `free_dropped_views_in_steps`, `free_the_views_that_one_record_fails_in_steps` and
`free_the_window_partitions_of_one_view_in_steps` in `dataflow`.

**Cost.** The other views of that lane still wait until it is freed.
