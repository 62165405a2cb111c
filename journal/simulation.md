# The whole-cluster simulation

## Problem

Each role had tests against a scripted or modeled neighbor, and the acceptance scenarios passed on real processes. Nothing
ran the real state machines together under overlapping faults, where a failure can be replayed.

## Decisions

The alternatives in this section were rejected by reasoning; only the chosen designs were built.

**The model takes the order of commits from the network.** Acknowledgements alone do not give the history: a commit whose
answer was lost may be shown to tabs and then discarded by a rewind. Reading the log afterwards misses discarded timelines.
So each transaction inserts its id into a `receipts` table, and the model watches `StoreParts` and `Append` for the
position of that id, and the servers' answers for what is committed. It applies the transaction's operations itself. Every
check can then run at the moment a tab gets a message, and a lost record is reported when a server first contradicts it.

**Events, not fixed steps.** A node runs when input arrives, a disk job ends or its own deadline passes. A missing wake-up
therefore shows as a stall, which polling every millisecond would hide.

**A lost frame closes its link.** The codec detects a gap only at the next frame. TCP never loses a last segment silently,
so the simulated link closes after 3 s if no later frame has exposed the gap.

**Each seed enables a subset of the faults,** and sets each limit to its default or to a tiny value. With all faults in
every seed the log would be unavailable most of the time.

**Planted bugs are patches.** A Cargo feature would be unified into workspace builds, and a `--cfg` leaves the bugs in the
product's sources. One build per patch would recompile most crates ten times. So all patches go into one copy, and each
tests an environment variable. The cost: a patch must be redone when the lines around it change.

**Regressions are scenarios.** The first plan was to keep failing seeds. After the fixes for bugs 1, 2 and 4, which added
messages, seed 899 passed although its bug was untouched. The seeds below identify runs only on the code of that time.

## Bugs found

None of these gave a wrong result. The first 3,800 seeds found bugs 1 to 4, and the first run of 10,000 found bug 6.
A later run of 9,000 found a second case of bug 4, and one of 10,000 found bug 7.
Each scenario was confirmed to fail with its fix disabled.

| | Seeds | Symptom | Cause | Fix |
| --- | --- | --- | --- | --- |
| 1 | 17, 47, 452, 1662 | No commit after a restore | A diverged feed opens only after a fork, a fork needs a writer, and a primary asked for the epoch only once loaded. One that was reloading streams waited for itself. | The log says `ForkAwaited`, which also makes a primary a candidate. |
| 2 | 669 | A gateway never answers after a restore | Only readers made the log fork. When all had restarted, the gateway kept the lost timeline and application as the newest. | Gateways send `VerifyVersion`. The engine asks for a fork if the confirmed head is below it, and sends its context again on reaching it. |
| 3 | 899, 3479 | With 5 servers, a shard stays unavailable for ever | Its three replicas were cut off from the leader but not from the writer. The leader trimmed the records, so all three skipped them and none could verify its parts. | Records are trimmed only once a replica of every shard has applied them; `Pong` reports that. The leader stops appending at 64 MiB of excess. |
| 4 | 1236, 1754 | A `rewind` reset of a tab whose version survived | The gateway raises a resume point to the view's frontier, to share fetches. The result was equal at positions 105 and 109, and different at the fork, 106. | On such a reset the cursor fetches again from the tab's own version. That first fix missed unanswered subscriptions; their resume point is no longer raised. |
| 5 | The scenario for bug 3 | With 5 servers, no commit although a quorum was reachable | Two learners kept reporting the deposed leader, and tied the writer's vote. | Only voters' reports count. |
| 6 | 6316 | `query_failed` for a query that did not fail at the tab's version | With a lagging input, the view hydrated at position 136 and failed there. That ended a subscription of a connection at 220. | A failure below a cursor's minimum version causes another fetch, and an engine creates a view only once its inputs have reached that version. |
| 7 | 4638 | No commit after a restore | The disks went back just after a rewind's fork, while the writer was reloading its rows. Only the writer had seen the new timeline, so it ignored the readers' requests to fork the old one, and it appended nothing that the log could refuse. | A writer whose loaded replica does not reach the head within 5 s ends its epoch and asks for a new one, which returns the log's true head. |
| 8 | 15251 | No commit after a leader change | Appends and epoch confirmations shared one retransmission timer, which any success cleared. Clients' retries caused a confirmation every 100 ms or so, so a refused append was never repeated. Steady commits could postpone a refused confirmation likewise. | One timer for each kind. |
| 9 | 17220 | A committed record whose part no replica has | Two replicas acknowledged a part and lost power, and all disks were restored. Their links were half-open, so the writer still counted both copies, and appended the record at the restored leader. It also kept counting a copy after closing a silent link. | A copy counts only if its server has responded since the first response on the leader's link. A link's timeout discards its copies. |
| 10 | 39458 | Exact rows without their `rewind` reset, after two restores | The gateway had raised a resume point onto a timeline that the second restore lost. The engine compared the result at that position, which was below the surviving position of the tab's version. | If the raised point's timeline is lost, the gateway fetches again from the tab's own version. |

Bugs 8 and 9 came from 20,000 seeds. The first guess was the new epoch hand-over, since both runs end soon after a primary
reloads its rows. Neither cause involves it. Their tests script the log servers, in `crates/writer/tests/log_writer.rs`. The next
28,000 seeds found bug 10, and 25,000 more found nothing.

The fix for bug 9 leaves a window: a response of the old process that arrives after the restored leader's first one. Closing it
needs the replicas' incarnations in `Append`, for the leader to check.

For bug 3, refusing parts while out of contact was considered. It does not suffice: the parts acknowledged just before that
are still named by records that get trimmed.

For bug 7, honoring the request for the older timeline was considered. It misses a log that goes back to a point that no
reader has passed, since then nobody asks for a fork.

Random seeds could not find bug 5, because they check liveness only after all faults have ended.

## A deploy that a gateway never sees

Seed 306555 at commit 3c791ec, one of 7,000, gives a wrong result. Deploys commit at `[2, 260]` and `[2, 268]` while an engine is
paused. The gateway adopts only the second context, and then sends an update at `[2, 260]` without the column that the first
deploy added. By reasoning, a guard that exists only between two such deploys can be skipped too.

Since `8fbafc3` a connection moves to no version below the newest context. Naming the earlier deploys in the context would let a lagging
view deliver a little more, but changes the protocol. The first version of the fix raised that bound after a deploy had already
requested its guards, which gave an unjustified `forbidden` in 1 of 12,000 seeds.

Of 76,000 seeds at `8fbafc3`, only 507932 failed, with a false report. After a restore, a lost and a new record both ended at `[2, 14]`, and
the check of a one-shot query's minimum version took the lost one. One record must now justify both the rows and that version.
An independent review confirmed that the check is unchanged wherever one record ends at the version, and that the report was false: the new
fork, at position 14, contains the minimum version `[1, 14]`, and only the lost fork, at position 13, lacks it.

## What the planted bugs showed

With faults that chose their servers independently, 300 seeds found seven of the ten planted bugs, but none of these three:

| Planted bug | Why it was masked (reasoning) | Fault added |
| --- | --- | --- |
| Acknowledgement before fsync | Parts and records share one journal. With 3 servers, a durable record implies a durable copy of its parts. | The disks of one shard's replicas stall, and those servers lose power. With 5 servers the record commits elsewhere. |
| Commit on only some shards | The writer was cut off from at most two servers, so one copy remained. | It is cut off from up to all replicas of one shard. |
| Vote with a lost disk | A disk is lost only while all servers are ready, when the third voter rarely lags. | The third voter is cut off for 150 ms, and the second one pauses. |

The first run of the whole script found 28 of 29 bugs. `commit-on-some-shards` passed 1,000 seeds, since the leader now checks the holders of each shard too, and so masked the writer's bug.
Its patch now plants both, and seed 117 detects it. The script had run 300 seeds for every bug, about 10 minutes of CPU time each, and now stops at the first that fails.

## False alarms

- Seed 21756 reported a missing reset. After a restore, a lost deploy and a new record ended at one version with the same result,
  and the checker took the first. Now one of the records must justify both the result and the absence of a reset.
- Seed 287 got an `expired` reset 0.2 s after its successor record was first reported. A server that was cut off had applied
  that record 4.5 s earlier. The model now dates a record from when any server applied it.
- The progress test first drew random transactions for three engines, and its counts differed by up to 7% with placement and
  load. It now sends the same 400 transactions to one engine, and keeps its tolerance of 5%.
- 57 of the first 1,000 seeds made no progress, mostly because the simulated writer switched primaries once per failed
  request. With an even number of pending requests it always chose the standby.
- The first test of a withheld stream expected the tab's version to stay fixed. An empty update may move it up to the last
  record before the missing part, so the test asserts that bound, and that no result arrives.
