# N120: a quiet log keeps deleted rows on disk (open)

**Found** by an independent model that tested the fix of [O8](O8-unreclaimed-disk-space.md). One commit cleared 300 MB of rows, and only small
commits followed. After 15 retention periods the server still used 372 MB. With 48 MB of further commits, it used 42 MB.

**Cause.** The log flushes by journal size or at low disk space, and never by age. Compaction examines only flushed parts.

**Fix.** None was tried. The log could flush once the horizon has passed the oldest unflushed part. No test shows the bug.
