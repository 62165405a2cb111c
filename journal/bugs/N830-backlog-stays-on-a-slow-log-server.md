# N830: a backlog stayed on a slow log server

**Found by** an independent model that tested the fix of [N762](N762-catch-up-on-a-busy-link.md), which caused it.

**Symptom.** One log follower had a link of 5 Mbit/s to the engines. They missed 20 MB in a partition and reconnected to it first.
Results stayed behind for 32 s, while the two other servers were idle. With further commits it was 10.1 s.

**Cause.** A backlog is fetched from one server, and any arriving byte counted as progress. Only its lag replaced a slow server.
It reports the records before it sends their parts, so on an idle log it has no lag. With commits it has, but it was kept for the 10 s
during which the partition made the reader avoid the others.

**Fix.** A source that is still sending a backlog after 2 s is left and avoided, if another replica is healthy. Closing its link cancels
the fetch, so no part is queued twice. The reader's own link may be the slow one, so four rules bound the discarded bytes:

- A replica that was behind within the last 10 s is no alternative.
- The timeout doubles with each change, until the backlog is empty.
- Only the first change may interrupt a long answer. Later ones follow a complete answer, so each further source makes progress.
- A server from which snapshots are loading is not left for this reason.

These rules choose whom to ask. No frontier depends on them, and the protocol is unchanged.

**Failed attempt.** Without the first rule, N762's burst was delayed by over 22 s instead of 17 s in 5 of 8 runs.

**Result.** The two cases take 0.8 and 1.3 s after the partition's end. N762's partition still holds at 2, 8 and 20 Mbit/s.

**Cost.** A backlog of over 2 s changes its source even if that was the fastest, and each change discards the bytes in flight. If the next
source is slow, it is kept for the doubled timeout and until it completes an answer. N762's burst is delayed by 19 s instead of 17 s.

**Replaced.** [A comparison of servers](../comparing-log-servers.md) has since replaced the timeout and its four rules.

**Test.** `move_a_transfer_once_to_a_replica_that_is_several_times_faster` in `crates/reader`.
