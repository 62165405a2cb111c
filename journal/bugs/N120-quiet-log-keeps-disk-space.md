# N120: a quiet log keeps deleted rows on disk

**Found** by an independent model that tested the fix of [O8](O8-unreclaimed-disk-space.md). One commit cleared 300 MB of rows, and only small
commits followed. After 15 retention periods the server still used 372 MB. With 48 MB of further commits, it used 42 MB.

**Cause.** The log flushes by journal size or at low disk space, and never by age. Compaction examines only flushed parts.

**Fix.** A server also flushes once the horizon has passed its oldest unflushed part. It is the same flush as before, at another time. All replicas
do that together, so each then returns to its own first flush size, by which they take turns.

**Test.** `disk_space::free_cleared_values_although_no_commit_follows` in `crates/primary`.

**Cost.** One small data file per retention period on a quiet log.
