# A standing queue behind the walsender

## Problem

Over a network the source drained a backlog of the boards at 26,300 commits/s, against a goal of 60,000. The walsender used a whole core.

A commit is 6.2 messages and 960 bytes. The walsender flushes each message, on a socket without Nagle's algorithm. While the receive window is open, each flush is a packet.

**Roofline.** If no flush sends a packet, the walsender takes 17 to 19 µs per commit here, which is about 55,000 commits/s. Half of that is in the kernel: a `send` per message, and a `recv`
that polls for replies. A client can avoid neither.

## Options

A C program read 80,000 to 100,000 commits of the benchmark's backlog from PostgreSQL 18, across a veth pair with an MTU of 1,500, and discarded them. These are single runs on a shared machine,
with BBR. The kernel did not permit another congestion control, and had no `netem`, so a relay between two TUN devices gave the round trip of 4 ms.

| Reader | Walsender, µs per commit | Segments per commit |
| --- | --- | --- |
| Pauses of 10 ms, the kernel's buffer size (the previous design) | 46 | 5.9 |
| The same with `TCP_WINDOW_CLAMP` of 64 KiB | 45 | 5.8 |
| Pauses of 10 to 60 ms, a fixed buffer of 128 KiB to 1 MB | 19 to 21 | 0.8 to 1.1 |
| **A standing queue** of 10 to 50 ms, the same buffers | **17 to 19** | 0.65, all of full size |
| A standing queue of the size of the kernel's buffer | 17 to 23, but idle for two thirds of the time | 0.7 to 1.0 |
| A standing queue, and `binary 'true'` | 17 | 0.68 |

- **Clamping the window was the wrong guess** of [source-pipeline.md](source-pipeline.md). A clamp limits the bytes in flight. The window still slides for as long as the buffer has room.
- **The kernel's size cannot be filled.** It grew to between 4 and 33 MB, and a queue that long blocks the walsender.
- **Pauses** fill the buffer with single messages once per cycle. The kernel then has to compact it, and in one run it dropped a segment.
- **The binary format** is within the noise, sends 3% more bytes, and would need a second parser for each type.

## Decision

- A replication connection fixes its receive buffer at 128 bytes per microsecond of the kernel's round trip time, and at least 256 KiB. Above 1 MiB (8 ms), or above what `net.core.rmem_max` allows, the kernel keeps choosing, as before.
  With Linux's former default of that limit, this happens from 3.3 ms on.
- A walsender sends a keepalive whenever it has decoded all WAL that it knew of. While none arrives, the source reads a message only once it is old enough for later ones to fill the buffer twice.
  That delay is at most half of the time since the last keepalive, so a walsender that keeps up gets none.
- The delay is counted in messages, at a constant 8 µs each. A measured rate would fall whenever the send buffer is full, and so lengthen the delay further.
- A commit's own time cannot show the lag, since a replication origin may set it.

No message is treated differently, so the proofs of continuity and of the catalog are unchanged.

## Results

Three alternating runs of release builds with PostgreSQL 15, each scenario on 9 cores of a 32-core machine, with 315,000 and 225,000 commits. No result was wrong. The new build also has [fewer lookups](one-lookup-per-key.md),
which cannot change a rate that the walsender limits.

```sh
scripts/measure_backlog.py target/release/livejoin --scale 0.03 --history-scale 0 --partition-count 2500 --tab-share 0.005 --commit-rate-factor 25 \
  --postgres-connections 24 --engines 2 --gateways 1 --seed 77 --duration 7   # or: --schema normalized --duration 5
```

| Figure | Before | After |
| --- | --- | --- |
| Boards: commits/s | 16,900, 25,000, 16,500 | 51,000, 53,000, 52,900 |
| The same, from the source's resume on | 16,400, 21,000, 15,000 | 37,500, 38,300, 37,800 |
| Boards: walsender, µs per commit | 59, 40, 61 | 20, 19, 19 |
| Normalized: commits/s | 14,100, 15,500, 14,500 | 34,700, 33,800, 34,200 |
| The same, from the source's resume on | 11,800, 13,100, 12,100 | 34,500, 33,800, 34,100 |
| Normalized: walsender, µs per commit | 71, 64, 69 | 25, 24, 23 |

The second rate of each schema includes a reconnect of about 2 s if the pause outlasted the connection. On a veth pair the sender also runs the receiver's half of each packet, so the gain is larger than on real hardware. Across the relay with its 4 ms,
the boards went from 29,800 to 48,200 commits/s, in one run each on a shared machine. Separate machines and TLS were not measured.

**The goals of 60,000 and 50,000 are missed.** The boards are at the walsender's roofline, with the source half idle. With the normalized schema the source takes 26 µs per commit, and the walsender nearly as much.
Going further needs several slots, each of which would still read all WAL, or another output plugin.

## Costs

- While the walsender is behind, commits are read up to 13 ms later with the smallest buffer, and 52 ms with the largest.
- Within 8 ms of the server, the replication connection carries at most one buffer per round trip, which is at least 64 to 128 MB/s. That includes its share of a snapshot.
- If the source stops reading while single messages fill the fixed buffer, the kernel can drop one, which costs a retransmission timeout. So on a network, a stream that keeps up now pauses for 3 ms instead of 10.
  In one pair of live runs of 15 s, at 6,000 commits/s on four contended cores, the kernel compacted the buffer 662 times instead of 8, and dropped one segment instead of none. A delivery took 30 ms at the median instead of 28,
  and 109 ms at p99 instead of 160. That has not been repeated on an idle machine, or with a real network card.
