# N852: a load stays on a slow log server

**Found by** an independent model that tested the fix of [N830](N830-backlog-stays-on-a-slow-log-server.md).

**Symptom.** One of three log servers had 5 Mbit/s to the engines. After a deploy or a start with an empty disk, first results over 64 MB took 18 to 62 s for some partitions.
With that server killed, they took 2 to 4 s.

**Cause.** A stream is loaded from one server, and nothing replaces a server that keeps sending and has no lag.

**Fix.** After 1 s the reader [samples another replica](../comparing-log-servers.md), and moves the load if that is four times as fast. A timeout alone would
delay every long load, since a move restarts it. The same rule ends the wait of 5 s behind a server whose reads hang or whose large packets are dropped.

**Tests.** `move_a_load_from_a_slow_server_to_an_idle_one` and the module `comparisons` in `crates/reader`.

**What remains.** A server that is less than four times slower than the others is kept, even if its feed falls behind without a bound, and all engines may read from it.
The expected failure is `move_a_lagging_feed_within_10_s_to_a_replica_that_is_three_times_faster`.

An independent review found that two tests had become weaker with the samples, since they now assumed a rate of the other replicas. Their former cases that fail are expected failures:

| Case | Before the samples | Now | Test |
| --- | --- | --- | --- |
| A commit of 700 ms every 500 ms, and replicas twice as fast | Left after 1.1 s | Kept | `leave_a_source_that_cannot_keep_up_for_one_that_is_twice_as_fast` |
| A commit of 2.5 s, and replicas twice as fast | Left after 400 ms | Kept | `leave_a_source_whose_commit_would_exceed_the_delivery_limit_for_one_that_is_twice_as_fast` |
| The same, and replicas ten times as fast | Left after 400 ms | Left after 500 ms | `leave_within_400_ms_a_source_whose_commit_would_exceed_the_delivery_limit` |
| A commit of 700 ms every second, and replicas at least five times as fast | Kept | Left, which repeats the transfer | `keep_a_source_whose_commit_takes_700_ms_to_transfer_beside_much_faster_replicas` |

The last case moves to a faster server, so it is not known to delay a delivery.
