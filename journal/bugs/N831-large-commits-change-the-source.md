# N831: large commits make an engine leave healthy log servers

**Found by** an independent model that tested the fix of [N762](N762-catch-up-on-a-busy-link.md). The bug is older than that fix.

**Symptom.** One commit of 1.75 MB per second used 70% of each engine's link of 20 Mbit/s, without a fault. Of 45 deliveries, 8 to 17 took
over 2 s, at most 3.2 s, with 6 to 8 changes of the source. With one log server, the slowest took 1 s.
Probably for the same reason, N762's burst is sometimes delayed by 23 to 25 s where the link requires 12 s: in 3 of 15 runs on a loaded
machine before the fix of [N830](N830-backlog-stays-on-a-slow-log-server.md), and in 1 of 9 after it.

**Cause.** The source's report waits behind the commit for longer than `LAG_TIMEOUT`, while the reports of the others arrive. The reader
leaves it, and the incomplete message is transferred again. The limit of [H4](H4-large-commit-on-slow-link.md), two changes, expires after 10 s.

**First fix.** The reader kept a server whose long message would end within 1.2 s, by an estimate from the frame's length and its rate so far.
With 1.7 MB per second at 20 Mbit/s, the slowest of 30 deliveries took 0.8 s instead of 2.7 s. Longer transfers still changed the source twice in 10 s.

**Fix.** The reader keeps a server whose bytes arrive, unless [a sample of another replica](../comparing-log-servers.md) is four times as fast. The estimate is deleted.

**Rejected.** A longer timeout: every commit beyond it would lose that much more time with each change.

**Tests.** `deliver_within_2_s_a_commit_that_takes_1700_ms_on_the_link_of_the_engine` in `crates/simulation`; `keep_a_source_whose_commit_takes_700_ms_to_transfer` and
`keep_a_transfer_on_a_slow_link_of_the_reader_and_sample_with_4_percent_of_it` in `crates/reader`.
