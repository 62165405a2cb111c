# N171: a reconnect drops the rows of an open transaction

**Found** by an independent model that checked recorded results against PostgreSQL.
After a takeover, clients got 1 of its 20,001 rows.

**Cause.** The decoder dropped every change until the anchor was replayed. If the anchor changes the catalog, PostgreSQL streams open transactions before it.

**Fix.** Only the anchor's own changes are dropped. The others are uncommitted, so nothing reaches the log before the proof.

**Test.** `keep_the_segments_that_precede_the_replay_of_the_anchor`.

**Cost and limits.** None.
