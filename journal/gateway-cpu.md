# What a gateway's CPU time and tail consist of

## Problem

At peak, gateways took 6.9 of the service's 13 cores, or 25 µs per message against 8 for the send. Nearly every link from an engine carried a
message per record, so the suspects were link traffic, wake-ups and system calls.

All runs are `livejoin bench --history-scale 0` on an 8-core virtual machine. **Its speed varied by a factor of two with its host's load:** one build
took 9 and 23 µs per message in different minutes. So runs alternate, or run at the same time (*pairs*), and the generator's cores serve as a control.
No run had a wrong result.

## Accounting

`scripts/account_roles.py` at `1232c4c`, one run each. The first layout gives a gateway its real load and link count, and the second does so for an
engine's links.

| Per second | `--scale 0.11`: 12 engines | 3 gateways | `--scale 0.1`: 3 engines | 28 gateways |
| --- | ---: | ---: | ---: | ---: |
| Cores, user + system | 0.72 + 0.25 | 0.27 + 0.42 | 0.54 + 0.35 | 0.52 + 0.56 |
| Wake-ups | 4,553 | 2,720 | 2,389 | 13,666 |
| Sends | 7,530 | 37,947 | 14,182 | 32,416 |
| Receives | 4,640 | 8,148 | 1,724 | 15,228 |
| `epoll_wait` | 7,982 | 4,312 | 3,703 | 14,487 |
| Link messages in | 5,077 | 7,433 | 2,233 | 14,206 |
| Link bytes out | 10.7M | 59,000 | 13.2M | 54,000 |
| Client messages | | 36,297 | | 32,802 |
| Client bytes | | 16.3M | | 15.1M |

- `send` is 56% of a loaded gateway, and half of that is the receiver's TCP stack, which loopback runs in the sender. `epoll_wait` is 7.5%, and `recv`
  4.5%. The gateway's own code is 29%, and no function of it exceeds 2.2%.
- There is one receive per link message, so no reads end in `EAGAIN`. A link message does not cost a wake-up either: 2.7 share one.
- **Wrong guess: many link messages carry only a frontier.** They were already sent on request only, and the default workload makes no request.
- **About a fifth of all client messages are heartbeats,** since the benchmark's tabs are all visible: 44,000 quiet tabs get 8,700 per second.

## What gained

| Change | By itself |
| --- | --- |
| Check connections at an even rate, 64 per poll, instead of 1,600 in one step every 100 ms | Delivery p99 without popular views from 11.1, 12.7, 11.6 to 8.8, 6.5, 6.8 ms, at equal CPU time (pairs, `--scale 0.04 --gateways 1`) |
| Stream the frontier to a link that asks for over a third of the records | With `--schema normalized`, gateways send 1,234, 1,266, 1,229 link messages/s instead of 4,336, 4,879, 4,566, and engines about 6% more |
| An empty update replaces a heartbeat | 2 to 4% fewer client messages |
| Write a plain socket without tokio's readiness state | 3 to 4% of the gateway: 0.88, 0.89 against 0.86, 0.86 cores, and 0.26, 0.24, 0.24 against 0.25, 0.23, 0.23 |
| Serve an idle cursor without reading its view | 2%: 0.279, 0.268, 0.275, 0.266 against 0.276, 0.267, 0.269, 0.257 cores (pairs) |
| Merge by an outline of lengths instead of parsing JSON | Not measured by itself. Parsing did not show in the profile of a healthy gateway, and was about 4% of one that read its links every 40 ms |

**Together they gain less than their sum,** and the even checks may cost a little. In pairs at `--scale 0.04 --gateways 1`, a gateway took 0.247, 0.272 and
0.262 cores before, and 0.242, 0.269 and 0.256 after. The p99 without popular views went from 11.5, 12.8 and 12.3 to 5.5, 8.3 and 6.8 ms.

The step of 1,600 checks sent some 300 heartbeats, so deliveries waited behind it for 3 to 6 ms. Its period also counted ticks, which drift on a busy
gateway. By reasoning, heartbeats were then late and tabs sent probes, which fits the 50,000 unexplained sends per second of a saturated run at scale 1.

## What did not

**A limit on wake-ups** (`--wake-interval-us`). After a round, the thread sleeps on a timer, so that the batches of the other engines wake nothing. The
estimate was 20% of a gateway. `--scale 0.22 --engines 12 --gateways 6`, seeds 1 and 2:

| Interval | Wake-ups/s, seed 1 | Gateway cores | Delivery p50 / p99, ms | First result p50, ms |
| ---: | ---: | --- | --- | ---: |
| 0 | 7,074 | 0.86, 0.86 | 0.4 / 6.5, 6.9 | 1.8 |
| 1 ms | 5,487 | 0.84, 0.85 | 1.0 / 6.8, 6.6 | 2.9 |
| 2 ms | 2,886 | 0.80, 0.80 | 1.5 / 7.9, 7.5 | 4.7 |

A busy gateway batches by itself, since it reads all ready links before it writes. The option stays, and is off.

**io_uring** (`experiments/batched-sends`), in µs of CPU time per 450-byte message among 9,000 sockets. The cost is cache misses in the TCP stack, not
the system call. Common container profiles also forbid io_uring, so it would need a second code path.

| Messages per batch | `send` | io_uring with registered files |
| ---: | --- | --- |
| 4 | 23.6, 23.9, 25.8 | 20.7, 23.1, 24.7 |
| 40 | 15.2, 14.1, 14.9 | 14.6, 14.4, 15.7 |
| 256 | 12.6, 12.0, 12.7 | 11.7, 12.0, 12.6 |

**Unix sockets for links within a machine** (`experiments/unix-links.patch`, which skips the handshake). Gateways took 0.29, 0.28, 0.28 cores
against 0.26, 0.24, 0.25, and engines gained nothing. The likely cause is that each read signals free space to the writer, which tokio always polls for.

**Not built.** Routing a team's tabs to the same gateways needs a load balancer or a redirect that knows the placement, and would put a giant team on
one gateway. Slicing deltas from one buffer per batch would save the 2% in `malloc`, but a held delta would keep its whole batch.

## Idle cost

`--scale 0.11 --no-commits --warmup 35 --duration 60`, seeds 1 and 2, all at the same time:

| Tabs | Gateway cores |
| --- | --- |
| `76a3214`, with its own generator: no heartbeats or probes | 0.03, 0.02 |
| A quarter visible; hidden ones probe after 30 s | 0.074, 0.071 |
| A quarter visible; hidden ones get a heartbeat after 29 s | 0.070, 0.066 |

The guess that probes were half of the cost was wrong. A heartbeat costs 13 µs, nearly all in the kernel, so at scale 1 they add about 0.4 cores.
Only fewer heartbeats lower that, and the 10 s within which a tab must leave a silent gateway leave room for a sixth fewer.

## Roofline

At peak, with all tabs visible, gateways send about 335,000 messages/s. At 6.5 µs per send on a quiet host that is 2.2 cores, and at 13 µs on a busy
one 4.4. Everything else is 44% of a gateway: 12% for reading and waiting, and 29% in a flat profile of cache misses. So halving the gateway's own
code would gain 15%, and a larger gain needs fewer messages, such as by a longer commit interval.
