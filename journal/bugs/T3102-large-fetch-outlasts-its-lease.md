# T3102: a large fetch loses its backend while the log accepts nothing (open)

**Found by** a reader of the [leases](../postgres-leases.md), and confirmed by a test.

**Symptom.** A copy or a snapshot starts again although its source is healthy. No result is wrong.

**Cause.** A fetch aims at 2 MiB, by the size of the previous rows, and the source receives at most 4 MiB before it waits for the log. If the rest exceeds the sockets' buffers, the backend is blocked in a write.
`tcp_user_timeout` ends it after 10 s, since PostgreSQL cannot tell this from a paused source. A fetch that has arrived whole renews its lease for any time.

**Why it is open.** No fix was built. Without the timeout, a paused source blocks the application's DDL again ([PG1](PG1-locks-of-a-paused-source.md)). Receiving the rest has no bound on memory, and receiving
a part of it every few seconds only postpones the end. A fix has to put the rest on disk, or continue the copy from a key.

**Test.** The expected failure `continue_a_large_fetch_after_a_long_wait_for_the_log`.
