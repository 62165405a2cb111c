# N762: engines on a busy link do not catch up after a short partition (partly fixed)

**Found by** an independent model that checked recorded histories.

**Symptom.** Commits used 70% of each engine's inbound link. After a partition of 3 s from the log, results stayed 5 to 36 s behind for as
long as the load lasted. A burst of 20 s at 1.6 times the link's rate delayed results by 50 to 68 s, where the link requires 12 s.

**Cause.** A reader fetched each missing part from all three replicas. The copies saturated its link, so the pushing server fell behind
and was left. Its queued pushes were then missing, and were fetched three times as well.

**Fix.** Missing parts are a backlog if they belong to several records, or if the link of their source is congested.

- A backlog is fetched only from the shard's source, and in record order from the next one if that link closes. A source whose own link
  is slow is left for its lag, or [after a timeout](N830-backlog-stays-on-a-slow-log-server.md). The other replicas are asked when the source lacks a part, or after 1 s without progress.
- It takes up to 16 requests, so that a change of the source discards only a small incomplete answer.
- A push is not overdue while its link is congested.
- With more than three servers, those without the shard defeated the limit of [H4](H4-large-commit-on-slow-link.md) on changes of the
  source. While a message is arriving, a reader now stays once it avoids two healthy servers.

These rules choose whom to ask. No frontier depends on them, and the protocol is unchanged.

**Failed attempts.** With only the single source, an engine with five log servers changed its source 86 times in a minute and fell behind.
With a timeout of 200 ms instead of 1 s, and all replicas asked while none was healthy, 1 of 3 runs at 2 Mbit/s still diverged.

**Result.** At 8, 20 and 100 Mbit/s the lag is 0 at the first sample after the catch-up, 12 s after the partition, with no duplicate part.
At 2 Mbit/s it is up to 2 s then, and 0 at the next sample (8 runs). The burst is delayed by 17 s, and an engine receives each byte once.

**What remains.** At 2 Mbit/s the catch-up exceeds the promised 10 s. In one run the lag was 1.8 s after 10 s, 0.3 s after 18 s and 0 after 22 s.
With all headers the load used 76% of the link, so the backlog alone requires 9.6 s. The cause of the rest is not established; the engine changed its source six times.

**Tests.** The four tests `fetch_a_backlog_*`, `wait_for_a_push_while_the_link_of_its_source_is_congested` and
`keep_a_server_if_each_falls_behind_within_a_large_message` in `crates/reader`. The expected failure
`catch_up_within_10_s_of_a_partition_on_a_slow_busy_link` in `crates/simulation` shows only a lag of 0.3 s, and none at 70% of a link, which drops no packets there.

**Cost.** If a source sends heartbeats but no answers, a backlog waits 1 s for the other replicas. A backlog part that the source lacks takes
one more round trip. With more than three servers, a source that stops within a message delays its parts by up to 400 ms instead of 15 ms.
A server sends pushes before fetched parts, so while commits exceed the link's rate, results advance in steps of several seconds.
