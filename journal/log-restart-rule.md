# Restarting a log server whose disk may be old

## Problem

Raft assumes that a server remembers its votes and acknowledgements. A restored backup, an erased directory and a
truncated journal all break that, and a server cannot tell an old disk from a current one. One forgetful voter and one
lagging voter form a majority, elect a leader that lacks committed records, and overwrite them.

## Options

All but the last were rejected by reasoning, without being built.

| Option | Why not |
| --- | --- |
| Rejoin as a learner through a membership change | Needs a leader, so three simultaneous restarts never recover. It also needs to know that the disk is old. |
| Follow the leader without voting until caught up | The same deadlock: after a total crash, only the server with the newest log may vote. |
| Vote at once, but as if holding the newest reported log | Safe and the least code, but a server would vote before it has the data, and elections would depend on one disk. |
| Copy entries from the newest peer before joining Raft | Chosen. It needs no leader, and recovering servers answer each other. |

The rule and its argument are in `crates/log/src/consensus/recovery.rs`. Its cost: a restart while another voter is down
stops commits. That cannot be avoided, since the absent voter may be the only one that knows a commit.

## Traps

- **A forgotten vote.** The server moves to the highest reported term and votes for itself in it.
- **A target that vanishes.** A peer reports an unsynced entry and crashes. Reports are repeated, and the lowest one of
  each peer is the target; every report made after the start is a valid one.
- **Stale match indexes** at the leader: see `raft-library.md`.
- **The log's id.** Choosing it during recovery races when the chooser restarts empty. It is the first Raft command
  instead, and recovery only compares ids.
- **Parts are not in Raft.** A voter that has caught up may still lack parts, and erasing the next disk would then lose
  them. Readiness therefore also waits until all parts up to a quorum-confirmed head are durable.
- **Parts whose record is not yet proposed** are unknown to a repairing server. The writer stores them again when its
  link to that server closes.

## Evidence

The seeded schedules passed for seeds 100 to 549 with each of 1, 3 and 5 servers. To test the tests, seven bugs were
planted, one at a time, and the default suite (12 seeds and the scenarios) was run.

| Planted bug | Found by the first suite | Found now |
| --- | --- | --- |
| Join without copying entries | **No** | Yes |
| Acknowledge parts before fsync | **No** | Yes |
| Keep the old term | Only with 5 servers | Yes, with 3 too |
| Keep a restarted peer's match index | Yes | |
| Ready before parts are repaired | Yes | |
| Acknowledge Raft entries before fsync | Only with 1 and 5 servers | Yes, with 3 too |
| Ignore forks when loading | Yes | |

The wrong guess was that random schedules would find the first two. A leader refills a follower within milliseconds, so
the first needs the leader to stop at the moment of joining. The second is masked because the record follows its parts in
the same journal. Both now have a directed scenario.

## A lost checkpoint

A server with a corrupt checkpoint refused to start, so the next restart of another voter stopped commits until an operator
emptied the directory. That happened twice in [the promise check](promise-check.md). Only the last option was built.

| Option | Why not |
| --- | --- |
| Delete the files and start empty | Three corrupt voters would create a new log. Two would continue from a third that may lag. |
| Rename the files at start | The same, unless the server remembers why it is empty. It also changes directories that cannot be rebuilt. |
| Delete the files once the peers prove that they hold everything | With a second voter in recovery there is no leader, so no confirmed head. And blocks are not scrubbed, so only copying them is proof. |
| Keep the data files | Nothing says which log they belong to, or which parts they lack. |
| Wait for intact voters, rename, copy, then delete | Chosen. It needs space for two copies, and refuses to start without it. |

- **The term marks an intact voter, not the log's id.** An erased voter gets the id with its first snapshot, but a term only
  in the last step of recovery. The term is journaled already, so the files needed no new field.
- **The damaged voter gives no report** until it has a term. Otherwise two erased voters would take it for a third empty one.
- **Not detected:** a second voter with an old disk at the same time, which is outside the fault model.

## Two ways to lose a shard with more than three servers

Adding lost checkpoints shifted the random schedules, and seed 193 with 5 servers then left one shard with a gap on all three
replicas, for good. The run had one old disk and no lost checkpoint. A replica that skips a record cannot verify its parts, so
each record must be applied by a replica that survives.

1. **One replica was enough to trim a record.** If it then lost its disk, the other two got snapshots. This was the first guess.
   A scenario confirmed the defect, but the seed still failed after its fix. Trimming now needs two replicas. The cost: with one
   replica down and another still copying, records accumulate, and commits wait at a bound until the copy ends.
2. **A snapshot had no records.** In the seed, the rebuilt server became the leader, and had to send snapshots to replicas that
   lagged by 2 and 3 records, although another voter had those. A snapshot now includes the records that may not be trimmed.

Three servers were never affected: a committed record is in the logs of two replicas of every shard.

The second fix stopped at 32 MiB, to fit one message, while the leader accepted 128 MiB. A scenario with 44 MiB still lost the shard.

| Option | Result |
| --- | --- |
| A snapshot of the state at the trimmable record | A restarted server does not have that state |
| A snapshot of 128 MiB | Exceeds a frame, and would delay pings until the link is replaced |
| The leader accepts no more than a snapshot holds (chosen) | Commits wait after 32 MiB, about 25 s at 60,000 commits/s, but only while two replicas of one shard lag or copy |

The leader counts unapplied entries too, and a snapshot does not count its newest record, so one constant serves both without a
margin. The trimmable index no longer decreases: otherwise an erased disk beside a copying replica would stop commits at once.
With the bound lowered to 8,000 bytes, 450 random schedules on five servers passed.

## Two incomplete replicas and a lost disk

Only a complete replica can fill a gap. A review suspected that two replicas could open gaps over the same records, so that the
loss of the third disk would leave the shard unavailable for good, with every part still on some disk. The random schedules
could not find this, because they erase a disk only while all servers are ready. Scenarios found four causes, and the first two
do not depend on the number of servers.

| Cause | Found by | Fix |
| --- | --- | --- |
| More than 500,000 missing parts became a gap | That bound lowered to 2: the third seed with 3 servers | Only the records that all other replicas report as complete become a gap. Commits wait at 8 times the bound |
| A part that a peer had merged became a gap | Two non-voters cut off for longer than the retention: the first seed | The replica copies that peer's snapshots, which need no complete source, and keeps its list |
| After a rejection, raft-rs continued from the last acknowledgement. If that entry was trimmed, it sent a snapshot to a follower that needed none | The same scenario: seeds 33, 70, 159 and 274 | The leader probes at the rejection's hint |
| The same while the leader was probing | Seed 4153 | The probe skips the trimmed entries that the follower has reported as applied |

| Rejected option | Reason |
| --- | --- |
| Close a gap with the union of all replicas' blocks | Nothing proves that the union is complete, so a second lost disk would give wrong rows |
| Open a gap if the other replicas have none | Two replicas can decide that at the same time. A complete replica, in contrast, never opens one later |
| Count missing parts in the index that limits trimming, which needs no new message | After two lost disks, one lost part would stop all commits |
| For merged parts, copy the whole range without opening a gap | Built. In seed 78, two interrupted copies left both replicas missing parts, and neither could be the source |
