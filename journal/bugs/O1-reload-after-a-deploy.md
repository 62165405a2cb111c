# O1: a deploy that needs another column delays unchanged queries (partly fixed)

**Found by** an independent model that tested the engine.

**Symptom.** A new query read one more column of a table with 10M rows. Unchanged queries of that table waited for 5 to 7 s. Routing
later hid this for that table. With `count = 1` and 5M rows, they waited 10 s on a busy machine, and 2 s on a less busy one.

**Cause.** An input stores only the columns that queries read. After such a deploy each engine ended the input's views and loaded it again,
and both replicas did so at once.

**First fix.** The engine read a snapshot beside the current rows, and then replaced them. That ended the input's views on both replicas, and they were computed again:
under 0.5 s for 10,000 small views, but [25 s at the peak](../separate-machines.md#a-the-result).

**Fix.** The rows are [widened in place](../further-columns.md), and no view ends.

**Remaining.** The input is still dropped first if the disk is full: the expected failure `keep_unchanged_views_open_without_room_for_a_second_base`.

**Tests.** In `crates/simulation`: `keep_unchanged_views_open_while_a_further_column_is_loaded`, and `tests/further_columns.rs`, which crosses the deploy with rewinds, restarts and
further deploys. In `crates/dataflow`: `match_the_reference_before_during_and_after_widenings`.

**Failed attempt.** Replicas reloaded one at a time, after their views had moved to the other one. At 5M rows, the slowest delivery fell
from 10 s to 0.01 s. But in one seed of its simulation test, a tab was stale for 3.5 s when its views returned, and the cause was not found.

**Cost.** A second copy of each input while it is replaced: four at a time, and those that a fetch waits for.
