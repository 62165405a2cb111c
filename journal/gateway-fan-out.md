# Fan-out in the gateway

## Problem

At peak one gateway process has 16,000 connections, 80,000 subscriptions and about 20,000 deliveries per second. A
write(2) costs about 8 µs, so the budget for everything else is a few microseconds per delivery, and an idle connection
must cost almost nothing. Each message must be exact for all of a connection's subscriptions at one version.

## Decisions

The alternatives in this section were rejected by reasoning. They were not built.

- **No rows in the gateway.** Cached rows would answer a first result locally, but at about 2 subscriptions per view half
  of the first results would miss anyway, and every delta would have to be parsed and applied. Without rows, a lone delta
  is pasted as bytes. The price is one fetch per first result, and an update of all columns when a row is deleted and
  inserted again within one merged update.
- **Frontiers on demand.** A view stores no frontier. It is computed from the link's frontier and two lookups in the
  exceptions, and only for a connection that something woke. A connection that waits registers under (query, partition,
  version), so a batch visits each stalled partition once, not each stalled connection.
- **Direct writes.** The state machine writes to the socket itself, with the waker of the socket's task, and that task
  runs only for input or after a partial write. A channel per connection would add an allocation and a wake-up to each
  delivery. Writing through `AsyncWrite` makes TLS the same code. One trap: tokio reports a socket as not ready after 128
  operations in one task, so the write runs inside `unconstrained`.
- **Pacing at 4 ms.** The first change goes out at once, and later ones within 4 ms are merged. The value is a fifth of
  the 20 ms goal for p99; a later comparison turned pacing off by default ([read-path.md](read-path.md)).
- **Empty updates on their own schedule.** The first draft treated a connection as due from 20 s after its last update
  until it could send one. On a silent log every connection would then be evaluated every second, and the first commit
  would trigger 16,000 writes in step. Now each connection tries once per period of 18 to 21 s.

## Measurements

All figures are from a shared 32-vCPU machine with a load average of 30 to 100, so they are noisy.

`cargo bench -p livejoin-gateway` runs the state machine alone with 16,000 connections and 40,000 views, and changes
random views. Three runs:

| Operation | Runs (µs) |
| --- | --- |
| Connect, verify an HS256 token, answer 5 subscriptions | 17.1, 18.6, 28.9 |
| One millisecond with an empty batch | 1.0, 1.3, 2.8 |
| Delivery of 1 delta (pasted) | 2.7, 3.6, 4.9 |
| Delivery of 2 deltas (merged) | 4.2, 7.1, 6.3 |
| Delivery of 8 deltas (merged) | 9.8, 14.1, 9.7 |

An earlier run during a parallel compilation gave 105, 12.8, 31.5, 23.9 and 25.2 µs: the benchmark measures wall time.
Merging a second delta costs 1.4 to 3.5 µs, less than the write that it saves.

The estimate for a pasted delivery was 1 µs, which was wrong by a factor of three. `perf` puts the largest shares in
`handle_batch` (16%), `get_cursor_status` (10%) and `find_readable_range` (9%), which do little besides following ids to
cursors and views, so the cause is probably cache misses: an update reads all five cursors and views of its connection.
Storing the cursors inside the connection is the next thing to try.

`livejoin bench --scale 0.04 --history-scale 0.02 --gateways 1` gives one process its full share over real sockets (the
rows that no view shows are reduced). One run each:

| Load | Gateway CPU (cores) | Resident memory |
| --- | --- | --- |
| 22,000 deliveries/s in 12,000 messages/s, 370 fetches/s | 0.10 user + 0.13 system | 110 MiB |
| `--no-commits`, 12 s | 0.004 to 0.007 | 112 MiB |
| Before any connection | | 26 MiB |

That is 5.5 KiB per connection including its five subscriptions and their views, and by extrapolation about 6 cores for
25 gateways. In a second run with faults, the steady intervals took 0.33 to 0.37 cores at 14,000 messages/s. Less than a
tenth of the deliveries were merges. When all 16,000 tabs reconnected at once, memory peaked at 429 MiB and returned to
about 135 MiB; the likely cause is the HTTP buffers of connections that have not yet been upgraded.
