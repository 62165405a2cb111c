# Staleness, suspension and leaving a gateway

## The problem

Every way to stall the cluster looked the same to a tab: old rows with the status `live`. A gateway that was cut off from the
cluster stayed ready, and its tabs stayed frozen for the whole 105 s of the fault. A tab needed 50 s to notice a gateway that had
vanished. And since a connection has one version, copying one table again would have stopped every tab that shows it.

Silence proves nothing, because a quiet database is silent too. So some node has to state that there is nothing more.

## How the statement travels

| Option | Verdict |
| --- | --- |
| Empty records on a timer | Not built. Each costs an fsync on every log server and an update of every quiet tab, and a timer would then move frontiers |
| The writer's wall clock in heartbeats | Not built. A skew of 2 s makes every tab stale, or hides a stall |
| An age, to which each relay adds the time for which it held the statement | Needs no clock, but misses the time on links. A gateway behind a congested link would see old statements as new |
| The age, and the writer's monotonic clock | Chosen, and later replaced by [round trips](round-trip-age.md) |

The attestation rides in the heartbeats and batches that exist anyway, so it adds no message. A gateway keeps the fastest attestation of
the last minute as the offset between the two clocks, as LEDBAT does for its base delay. The age covers a gateway that has just started.
A delay that is constant for a minute on all paths is forgotten. A longer window would report a step of the writer's clock for longer.

One attestation serves all links: "at time t, version v had everything" is true whoever relays it. So the lag of a connection is a lookup
of its lowest frontier, and a slow engine is exposed by the attestations of another.

PostgreSQL's keepalives looked sufficient and are not: they name the position up to which the server has decoded, also in the middle of a
backlog. The source therefore reads the flush position every 200 ms, and attests that time once it has applied that position. A flush can
end inside a record of an open transaction, which the stream never reaches on a quiet server, so after 400 ms the source commits a marker.

The seeded simulation reported false staleness in 7 of 400 seeds of the first version. Two changes removed it, made together:

- The clock was identified by the epoch, and started at the wall clock. A restored log grants an epoch number again, possibly to a writer
  whose wall clock is a day behind. The clock now has an id of its own.
- A step of the gateway's own clock counted as a delay of every attestation. The offset is now dropped after a pause.

## What a check costs

Checking every connection five times per second would read every cursor of an idle gateway. But an attached cursor is as current as its
link. While no link lags, only connections that wait for a fetch or are already stale are checked.

## Suspension

The first plan was to close a suspended subscription's cursors and resume it later. That adds a fetch per subscription at the moment when an
engine is overloaded. Instead it becomes a pending group and keeps its cursors. It rejoins through the code that answers `subscribe`, so there
is no second way to choose a version, and clients apply it with their code for resumes.

A waiting table is different, because its rows are wrong meanwhile: a guard would deny access, and a view could fail. Its subscriptions move to a
view that is never sent to an engine, and move back with their resume point.

Suspension starts at a lag of 1.5 s, so that the other subscriptions stay below 2 s, and ends below 1 s. `waitForVersion` still waits for
suspended results, because it promises that every result includes the commit. The demo turns suspension off: its counts stand above the cards
that they count.

## Leaving a gateway

A gateway cannot tell "I am cut off" from "the log is down" by the log alone. Closing all connections in both cases would turn every long
election into a reconnect storm, and would end the reads that engines can still serve. So it counts as cut off only if some engine does not
answer either. The state is kept until an engine follows the log, since the member list soon forgets the unreachable ones. The first timeout
counted from when the fault showed, which is 1 s earlier for a closed link than for a silent one, and fired 1.5 s after an only engine crashed.

Browsers hide pings, so a silent gateway needs a visible heartbeat. They also report no progress within a message, so with short timeouts a large
result on a slow link would never arrive. A heartbeat announces the size of such a write.

All runs were on one 32-core machine that other work loaded heavily, over loopback.

| `livejoin bench --scale 0.01 --history-scale 0 --gateways 3 --duration 25 --fault 3s:pause:gateway:18s` | Seed 1 | Seed 2 | Seed 3 |
| --- | --- | --- | --- |
| Slowest recovery of the paused gateway's subscriptions | 7.7 s | 7.8 s | 7.7 s |

| `livejoin bench --scale 0.05 --history-scale 0 --no-commits --duration 20`, alternately | Seed 1 | Seed 2 | Seed 3 |
| --- | --- | --- | --- |
| Cores of log, engines and gateways at `76a3214` | 0.050 | 0.049 | 0.055 |
| With a heartbeat every 5 s on all 20,000 tabs | 0.110 | 0.120 | 0.106 |

The aim was at most half more, and this misses it. The gateways went from 0.01 to 0.07 cores, which is about 13 µs per heartbeat. The guess had been
5 µs, from the cost of deliveries. These sockets are cold, and on loopback the sender also runs the receiver's TCP stack. Even an interval of 8 s
without a probe, the most that fits into 10 s, would by this rate add two thirds. Hidden tabs ask for no heartbeats, and the benchmark has none,
so the aim holds if at most about 40% of the tabs are visible. Batched sends [did not lower the cost](gateway-cpu.md#what-did-not).
