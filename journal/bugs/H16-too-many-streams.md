# H16: after an accepted deploy, no primary can start

**Found by** an independent model that tested the log.

**Symptom.** A deploy of four tables with 1,000,000 partitions each succeeded. After its next restart, the primary never loaded its rows.

**Cause.** A writer follows every stream, and a log server closes the link of a reader that follows more than 4,000,000. Nothing compared
the schema with that limit.

**Fix.** `check_stream_count` refuses a schema whose tables have more than 3,999,000 streams, in `livejoin check` and in the deploys of
both writers. No schema above the log's limit could run before. `docs/limits.md` now states it.

**Test.** `refuse_more_streams_than_a_writer_can_follow` in `crates/sql`.

**Cost.** None.
