# N831: large commits make an engine leave healthy log servers

**Found by** an independent model that tested the fix of [N762](N762-catch-up-on-a-busy-link.md). The bug is older than that fix.

**Symptom.** One commit of 1.75 MB per second used 70% of each engine's link of 20 Mbit/s, without a fault. Of 45 deliveries, 8 to 17 took
over 2 s, at most 3.2 s, with 6 to 8 changes of the source. With one log server, the slowest took 1 s.
Probably for the same reason, N762's burst is sometimes delayed by 23 to 25 s where the link requires 12 s: in 3 of 15 runs on a loaded
machine before the fix of [N830](N830-backlog-stays-on-a-slow-log-server.md), and in 1 of 9 after it.

**Cause.** The source's report waits behind the commit for longer than `LAG_TIMEOUT`, while the reports of the others arrive. The reader
leaves it, and the incomplete message is transferred again. The limit of [H4](H4-large-commit-on-slow-link.md), two changes, expires after 10 s.

**State.** Open; no fix has been attempted. A longer timeout would only move the threshold. The reader would have to distinguish its own
saturated link from a slow link of the server.

**Test.** The expected failure `keep_a_source_whose_commit_takes_700_ms_to_transfer` in `crates/reader`.
