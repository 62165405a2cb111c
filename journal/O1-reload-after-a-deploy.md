# O1: a deploy that needs another column delays unchanged queries (open)

**Found by** an independent model that tested the engine.

**Symptom.** A new query read one more column of a table with 10M rows. Unchanged queries of that table waited for 5 to 7 s.

**Cause.** An input stores only the columns that queries read. After such a deploy each engine ends the input's views and loads it again,
and both replicas do so at once.

**State.** The cause is only smaller. The script holds since `953ba5e` because its table is now routed, so each input has one of 256
partitions. With `count = 1` and 5M rows, a commit took 10 s to reach the unchanged query, on a busy machine. Any large replicated table behaves like that.

Loading the new layout beside the old one needs two copies of an input in the reader, the store and the dataflow. Reloading
only when a fetch needs the column would move the delay to that fetch. Replicas that take turns need an order that engines do not share.

**Test.** Expected to fail: `keep_unchanged_views_open_while_a_further_column_is_loaded` in `crates/simulation`.

**Attempt, not merged.** Replicas reloaded one at a time, after their views had moved to the other one. At 5M rows, the slowest delivery fell
from 10 s to 0.01 s. But in one seed of its simulation test, a tab was stale for 3.5 s when its views returned, and the cause was not found.
