# Membership and placement

## Problem

Gateways and engines need roughly the same list of up to 1,000 engines, within about 3 s of a failure, at a cost per node
that does not grow with the cluster. A wrong list never gives a wrong answer, but it makes engines load and drop
partitions, and a full copy of the data is 37 GB.

The figures come from `crates/runtime/src/membership/tests.rs`, which runs the real state machines in virtual time with 1%
datagram loss and a 10 ms step. Message delay is at most one step, so the times for spreading news are optimistic.

## Library

| Option | Assessment |
| --- | --- |
| chitchat (Scuttlebutt) | Not built. Reasoning: every round carries a digest with an entry per node, so traffic per node is linear in the cluster's size, and 1,000 entries approach the size limit of a UDP datagram |
| foca (SWIM) | Chosen. Constant traffic per node, and sans-IO, so a whole cluster runs in a unit test |

With a probe every 500 ms and a suspicion timeout of 1.5 s:

| Engines | Idle datagrams per node | Idle bytes per node | One failure known to all nodes |
| --- | --- | --- | --- |
| 100 | 4.4/s | 382 B/s | 2.9 s |
| 1,000 | 4.5/s | 418 B/s | 3.1 s |

```sh
MEMBERSHIP_ENGINE_COUNT=1000 cargo test -p livejoin-runtime --lib keep_idle_cost -- --nocapture
```

With 300 real engine processes (`livejoin up --engines 300`, release build, one run on a 32-vCPU machine that other work
kept at a load average of about 100), the gateway dropped a paused engine after 3.1 s and readmitted it 0.12 s after it
resumed. The idle engines used 1.0 core in all, their log readers included. The start took 20.7 s in that run and 6.6 s in
a second one, and engines timed out on log servers during it. The first guess was that membership syncs overload the
seeds. A profile of the second run did not show that: a log server had used 0.85 s of CPU, mostly in the kernel, and had
waited 3.5 s for a core. 1,000 real processes have not been run.

## What SWIM alone does not do

**The first list.** foca answers a join with one datagram, which holds about 25 nodes. An engine that knows 25 of 1,000
would load 40 times its share. So a node fetches the whole list from a seed over TCP, and compares a digest with a seed
afterwards, at an interval that keeps the load on all seeds at about 50 syncs per second. The seeds are the log servers:
every node already has their addresses, and without them nothing works anyway. The same sync merges the two sides of a
partition. A seed's tombstone is taken only as a suspicion, because the seed may be the node that was cut off.

**State changes.** An engine announces `Ready` by changing its foca identity. foca ignores a probe that is addressed to an
earlier identity, so a peer that has not heard the news declares a healthy engine dead. The node therefore readdresses
such probes to its current identity. When all engines become ready at the same moment:

| Engines | Readdressing | Nodes that dropped a live engine | Shortest list |
| --- | --- | --- | --- |
| 100 | off | 0 of 103 | 100 |
| 300 | off | 303 of 303 | 274 |
| 300 | on | 0 of 303 | 300 |

The fault is invisible at 100 engines, where the news spreads within one suspicion timeout.

**Cold start.** Gateways route over ready engines. If all engines start together, the first one to become ready would be
assigned everything. An engine that sees no ready engine therefore marks itself as bootstrapping, and counts as ready as
soon as any engine is. The first list is also withheld until no engine has appeared for 400 ms plus 2 ms per engine. In a
simultaneous start, every node's first list was complete: after 1.1 s with 100 engines, and after 2.0 s with 300.

## Placement

Rendezvous hashing needs no state, and moves only the share of the engine that changed. With 1,000 engines on 32 machines
and 10,000 partitions, on one core of a busy shared machine:

| Computation | Time |
| --- | --- |
| Both replicas of every partition (a gateway, which does it lazily) | 20 ms |
| The partitions of one engine, leaving a partition as soon as the engine is outranked | 1 ms |

An engine then holds between 8 and 37 partitions, where the mean is 20. That spread is inherent in so few partitions per
engine; with 12 engines every share is within 13% of the mean. Bounded-load hashing would even it out. It was not built,
because (reasoning) one change then moves partitions between unrelated engines, and partitions differ in size anyway.

A wrong guess was that the second choice always succeeds a failed first choice. The second choice is the best engine on
*another* machine, so an engine on the failed one's machine can outrank it, and that engine has nothing loaded.
`Placement::update_members` remembers the previous engine set and puts the loaded replica first.

A joining engine loads what it would own if it alone became ready, since it may be the first to do so. That is what makes
a join invisible to clients. The cost is that growing from 2 engines to 100 in one step has each new engine load two
thirds of the data for a while.
