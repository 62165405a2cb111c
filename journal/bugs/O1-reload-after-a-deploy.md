# O1: a deploy that needs another column delays unchanged queries (partly fixed)

**Found by** an independent model that tested the engine.

**Symptom.** A new query read one more column of a table with 10M rows. Unchanged queries of that table waited for 5 to 7 s. Routing
later hid this for that table. With `count = 1` and 5M rows, they waited 10 s on a busy machine, and 2 s on a less busy one.

**Cause.** An input stores only the columns that queries read. After such a deploy each engine ended the input's views and loaded it again,
and both replicas did so at once.

**Fix.** The engine reads a snapshot of the input beside its current rows, and keeps the records that follow. Once the snapshot is in
memory or on disk, one poll replaces the rows and queues those records (`crates/engine/src/replacements.rs`). A rewind below the snapshot,
or a deploy that needs yet another column, starts it again. A column that an earlier deploy stopped reading now counts as missing,
since the rows on disk may have lost it.

**Remaining.** The input's views end at the replacement, and are computed again without a reset, as in a [takeover](C5-takeover-delays-healthy-engines.md).
That time follows the views, and not the table: under 0.5 s for 10,000 small views of 5M rows. The input is still dropped first if the
disk is full, if `--in-memory` is short of memory, or if the kept records exceed `--pending-bytes-max`. A query that reads the new
column waits for the load, and [so can its connection](K14-lagging-view.md).

With standbys, one run of `--scale 0.02 --engines 2 --fault 2s:deploy:DIR` on a shared machine read a further column of 800,000 issues. The slowest delivery of an unchanged query took 0.69 s,
without a reset, and all inputs were replaced after 18 s. A deploy still shows no progress, and is not refused for lack of room.

At the peak with all 40M issues, [on separate machines](../separate-machines.md#a-the-result), the slowest delivery of an unchanged query took 25 s, without a reset.

**Tests.** In `crates/simulation`: `deliver_to_unchanged_queries_while_a_further_column_is_loaded` and
`keep_results_exact_after_a_fault_during_the_load_of_a_further_column`, which also passed with 400 seeds. In `crates/dataflow`:
`refuse_a_column_that_the_base_has_dropped_since_an_earlier_deploy`. Expected to fail: `keep_unchanged_views_open_while_a_further_column_is_loaded`.

**Failed attempt.** Replicas reloaded one at a time, after their views had moved to the other one. At 5M rows, the slowest delivery fell
from 10 s to 0.01 s. But in one seed of its simulation test, a tab was stale for 3.5 s when its views returned, and the cause was not found.

**Cost.** A second copy of each input while it is replaced: four at a time, and those that a fetch waits for.
