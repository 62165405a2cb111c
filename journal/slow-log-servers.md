# A log server that is slow or half reachable

## Problem

Raft replaces a leader only when its followers stop hearing it. A leader that was cut off from the writer alone stopped all
commits for as long as that lasted. One with a disk at 1 MiB/s or a link at 10 Mbit/s stopped them for 14 to 23 s, beside two
healthy voters: it announced a commit only after its own fsync, and appends queued behind up to 16 MiB of parts on its link.

## Who decides

| Option | Judgment |
| --- | --- |
| The leader steps down when its own disk is slow | It cannot see its inbound queue or a cut, and its handover would cross the slow link. Not built |
| Followers vote on the leader's speed | They see neither the writer's link nor the wait of a commit. Not built |
| Followers forward the writer's appends | It hides a cut, but not a slow link. Not built |
| The writer asks a follower to campaign | It measures the whole path, and needs nothing from the old leader. Chosen |

The follower uses the forced vote of Raft's handover. Nobody has brought its log up to date, so the other follower may refuse it;
that one then campaigns at once. This took a second term in 2 of 13 takeovers of the first run on separate machines, and added
about 25 ms.

The limit is relative: 200 ms plus four times the slower follower's delay. With an absolute limit, equally slow servers would
pass the role around. The followers' delay decays with a half-life of 100 ms, because a commit that they delayed is still
waiting just after they recover.

## What each change gains

In the simulation, as the slowest commit under one fault of the leader:

| Change | Fault | Before | After |
| --- | --- | ---: | ---: |
| Takeover | Cut off from the writer | The whole fault | 260 to 360 ms |
| Takeover | Crash or pause | An election timeout of 600 to 900 ms | 260 to 280 ms |
| Announcing commits before the leader's fsync, and takeover | Slow disk | One or two writes per commit | 200 to 540 ms |
| Confirming the epoch before it too | Slow disk, 450 ms per write | 200 to 250 ms | Under 50 ms |

[The run on separate machines](../docs/benchmarks/log-faults.md) has the real figures.

## Wrong guesses

- We expected equally slow disks to need no work. With 450 ms per write on all three, commits stopped altogether: a follower's
  answer to a heartbeat waited for its journal, so the leader lost its quorum, and each election timed out before two fsyncs
  had completed. Heartbeats are now answered once the term is durable, and a candidate's timeout grows with each attempt.
- We expected the early announcement to make the leader's disk irrelevant. Rejected transactions wait for a confirmation of the
  epoch, which waited for the leader to apply its entries.
- One takeover happened without an injected fault, during the benchmark's bulk load, when the leader's link took 230 ms and the
  followers' 2 ms. It took 24 ms.
- Three failures of the new liveness checks were in the checks: times of records that a restore had lost, a model writer that
  believed the last report of the leader instead of the majority, and one that gave up its epoch during the fault.

## Corrupt blocks

A corrupt block opened a gap over its whole shard, and a replica with a gap served no copy. Two such blocks in different streams
on two servers, and a replaced third disk, left no source. The gaps then held back the trimming of records, and commits stopped
after 32 MiB. A gap now names its stream, a copy stops before a stream that its source lacks and continues at another replica, and
only gaps over whole shards retain records.

The scrubber drops a file from the page cache before it reads it, since it would otherwise verify memory. On a single server it
only reports: exiting, as a failed load does, would turn one bad block of an idle stream into a restart every minute.
