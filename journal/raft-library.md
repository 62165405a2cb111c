# The Raft library

## Problem

Commit records need consensus among three servers, from a library. The log server must also run in a seeded simulation,
so the library may not own threads, timers or randomness.

## Options

| Option | Finding |
| --- | --- |
| openraft | Not built. Reasoning: it drives itself with tasks on an async runtime, so a deterministic simulation would need a simulated runtime as well. |
| raft-rs 0.7 | Chosen. It is a state machine with `tick`, `step` and `ready`, and has pre-vote, check-quorum, learners, read-index and asynchronous persistence. A probe crate built in 12 s with no system `protoc`. |

## What raft-rs needed

- **Randomness.** It draws election timeouts from `thread_rng`. The first plan was to overwrite the draw from a seed after
  every reset. It is simpler to give each voter a range of one value: 600, 750 and 900 ms. Different periods cannot split
  the vote repeatedly. A test replays a fault schedule twice and compares the head's hash.
- **Match indexes never decrease.** A follower that returns with less than it acknowledged gets a heartbeat whose commit
  index is beyond its log, and raft-rs panics. Every start has a random incarnation. A leader resets a peer's progress
  when the incarnation changes, and a Raft message is bound to the incarnation for which it was produced.
- **Campaigning with an unpersisted snapshot** reads trimmed entries and panics (found by reading `hup`). Ticks pause
  until the snapshot is durable.
- **Lost snapshots.** A peer stays paused until the application reports the transfer. Ours holds only the replicated
  state, without parts, so it is reported as finished when sent. If it was lost, the next rejection sends another.

## Costs

The crate depends on protobuf 2, slog and rand 0.8, all older than the rest of the workspace. Its build script bundles
`protoc` for Linux, x86-64 macOS and Windows; by its source, ARM macOS needs a `protoc` 3.x on the path.

## Validation at the leader

A record could be checked when it is applied, on every server. Instead the leader keeps the state at the end of its log
and validates before proposing. Refused records then never enter the log, and applying cannot refuse. The price is that a
new leader defers requests until it has applied an entry of its own term. The horizon is a Raft command too, so whether a
fork is refused depends only on the order of the log.
