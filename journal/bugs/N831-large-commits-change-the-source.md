# N831: large commits make an engine leave healthy log servers

**Found by** an independent model that tested the fix of [N762](N762-catch-up-on-a-busy-link.md). The bug is older than that fix.

**Symptom.** One commit of 1.75 MB per second used 70% of each engine's link of 20 Mbit/s, without a fault. Of 45 deliveries, 8 to 17 took
over 2 s, at most 3.2 s, with 6 to 8 changes of the source. With one log server, the slowest took 1 s.
Probably for the same reason, N762's burst is sometimes delayed by 23 to 25 s where the link requires 12 s: in 3 of 15 runs on a loaded
machine before the fix of [N830](N830-backlog-stays-on-a-slow-log-server.md), and in 1 of 9 after it.

**Cause.** The source's report waits behind the commit for longer than `LAG_TIMEOUT`, while the reports of the others arrive. The reader
leaves it, and the incomplete message is transferred again. The limit of [H4](H4-large-commit-on-slow-link.md), two changes, expires after 10 s.

**Fix.** A link now estimates when its incomplete message will have arrived, from the frame's length and its rate so far. The reader keeps a server whose long message will end within
1.2 s of the start of its lag, since the delivery then meets its limit whichever link is the slow one. Any other server is left after 0.4 s, as before.
This chooses whom to ask. No frontier depends on it, and the protocol is unchanged.

**Result.** With 1.7 MB per second at 20 Mbit/s, the slowest of 30 deliveries took 0.8 s instead of 2.7 s, and no source changed.

**Rejected.** A longer timeout: every commit beyond it would lose that much more time with each change.

**Tests.** `keep_a_source_whose_commit_takes_700_ms_to_transfer` and `leave_a_source_whose_transfers_would_exceed_the_delivery_limit` in `crates/reader`;
`estimate_the_arrival_of_a_frame_from_its_later_reads` in `crates/runtime`.

**Cost.** Large commits from a server whose own link is slow can keep the reader on it for a lag of 1.4 s instead of 0.4 s. If each ends within 1.2 s, the reader stays there:
in one test the median delivery took 0.5 s instead of 0.01 s.

**Still open.** A commit or a burst that needs over 1.2 s on the engine's link still changes the source twice in 10 s.
Expected failure: `deliver_within_2_s_a_commit_that_takes_1700_ms_on_the_link_of_the_engine` in `crates/simulation`.
