# U40: a copy did not end beside a stream that stayed behind

**Found by** a review of [the design](../parallel-copy.md).

**Symptom.** While the stream stayed 64 MiB behind, a copy read no further row.

**Cause.** The copy paused at that lag. Its staged rows also entered the log only while the log's buffer was almost empty, and at most 1 MiB per batch, which the stream's own writes to the table can exceed.

**Fix.** At that lag, the copies together still fetch once per 250 ms, and every batch carries up to 4 MiB of staged rows.

**Tests.** `copy_the_rows_of_a_table_while_the_stream_stays_far_behind`, which covers the fetches only.

**Cost.** A lagging stream catches up more slowly during a copy.
