# Q: a bad sector over the last frames passed for a torn write

**Found by** an independent model that read the log's code. The simulation confirmed it.

**Symptom.** With the last 512 bytes of its journal zeroed or cut off, a single log server truncated the journal and started, without
the frames that it had acknowledged there.

**Cause.** An invalid frame counted as corrupt only if a valid one followed. The journal alone cannot say whether its last frame was
ever durable.

**Fix.** [The watermark](L12-missing-journal.md) is in another file, and a single server syncs it for every frame. An invalid frame
below it is refused, and one above it was never acknowledged. Writing it lazily would save the fsync, but a power loss is the
likeliest time for a damaged last sector, and would lose the lazy write too.

**Test.** `lost_journal::refuse_a_journal_that_has_lost_its_end_without_peers`.

**Cost.** The second fsync of a single server.
