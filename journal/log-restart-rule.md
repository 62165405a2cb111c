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
