# Opening tabs: what bounds it, and the order of fetches

**Problem.** `peak` at scale 0.4 opened its 160,000 tabs in 21 to 24 s, and ten times the churn delayed first results by 19 s ([TIME8](bugs/TIME8-surge-of-new-views.md)).
**6 s or more of that were a fault of the generator.** With that fixed for both builds, the service is faster by about a fifth, and not by half.

All runs below use `livejoin bench --scale 0.4 --history-scale 0` on an otherwise idle 32-core machine: 6 engines, 11 gateways, 16 workers and 450,000 views.
Each table is from another such machine, so only its own rows compare. The variants are environment switches of [a patch](../experiments/opening-switches.patch).

## Where the time went

Single runs of `4ba3ab9b`. The CPU seconds are sums over a role's event loops.

| Variant | Opening | Engines busy until | Engines | Store threads | Gateways | Generator |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| As it was | 24.4 s | 17 s | 103 | 43 | 88 | 110 |
| No standbys | 23.7 s | 12 s | 72 | 24 | 88 | 108 |
| Also no compression | 27.1 s | 10 s | 60 | 23 | 89 | 111 |
| Also 16 engines | 13.1 s | 7 s | 62 | 18 | 62 | 93 |

**The tail, with idle engines, was the generator's `connect`.** Linux tries the even source ports first. Each gateway has 14,545 tabs, and there are 14,116 even ports, so the last
connections scan them all: 1,400 µs instead of 30, in a loop that only connects. The generator now spreads loopback connections over source addresses. That is no gain of the service, so
compare builds with one generator, through `--binary`. Separate machines never had this tail.

**Before the tail, the engines' event loops were the bound.** A served view took 160 µs of them, of which Zstandard had 20%, and the fetch table and the links 4%. A standby took 72 µs.

**The limit.** The generator has 100 tabs in flight per worker, so a queue forms at the slowest engine, and the others run out of work. A tab costs the gateways 400 to 550 µs, and the
generator about as much. Half of that is the kernel, and most tabs connect twice, since they are [sent to their home](tab-routes.md). So 11 gateways need 6 to 7 s whatever the engines do.

## Changes

| Change | Rule |
| --- | --- |
| Standbys use idle polls | They start only after two polls without another fetch, 8 at a time. Their slots halve with each hydration that takes over 50 ms |
| Fast compression | While 16 fetches are unanswered, a small result gets a cheaper search for repetitions. One that has waited for its link does not |
| Sharing | An engine reports in each batch whether fetches have filled its last 20 ms. A gateway then sends its queued fetches to the second replica, if that has idle time |
| A recent first version | A group of subscriptions that has waited is answered at a version under 1 s old, instead of 2 s |
| A bounded queue | [U45](bugs/U45-expiring-fetch-window.md) |

Sharing adds no view, since both replicas build each. It costs a promotion per shared view. Until then both replicas serve the partition, so neither defers its records.

Compression alone, on one core of a shared machine, as the share of the text's bytes and the time per block:

| Setting | A board, 9.9 kB | An inbox, 2.6 kB | English prose, 8 kB |
| --- | --- | --- | --- |
| Level 1, the default | 0.43, 53 µs | 0.51, 17 µs | 0.51, 40 µs |
| Level -1 | 0.54, 38 µs | 0.70, 11 µs | 0.69, 25 µs |
| Matches of 7 bytes, at every eighth position, with Huffman codes: chosen | 0.57, 19 µs | 0.60, 8 µs | 0.60, 13 µs |
| Huffman codes only | 0.61, 14 µs | 0.63, 6 µs | 0.60, 11 µs |

## Results

Before sharing, at `ede5ead4`, which also has the first changes of the store and the dataflow. All runs have the fixed generator.

| Variant | Opening, each run | Standbys at its end | Bytes to tabs |
| --- | --- | --- | ---: |
| `4ba3ab9b` | 12.7, 14.3 s | 41, 63% | 1.94 GB |
| `ede5ead4` | 11.9, 10.3, 11.7 s | 32, 26, 54% | 2.21 GB |
| Without fast compression | 12.7 s | 56% | 1.94 GB |
| With standbys in any poll | 11.3, 9.0 s | 61, 25% | |
| No standbys | 10.7 s | | |
| 128 fetches per tenant instead of 32 | 11.1, 10.4 s | | |
| 32 slots instead of 128 | 9.5 s | | |
| Gateways with `--wake-interval-us 1000` | 9.8 s | | |

**No variant differs from the spread of these runs.** Without standbys, the engines were 76% busy and the slowest 87%, which led to sharing.

**Cost.** Tabs get 14% more bytes while they open. Standbys finish later: 3 s after the last tab, 49 to 79% were open, against 65 and 89%. The others are built beside the first commits.

**Sharing** was measured only on a shared machine: `--scale 0.03 --history-scale 0 --engines 3`, with one engine on a tenth of a core, in three alternating pairs. The tabs opened in 13.8, 14.2 and
16.1 s without it, and in 9.4, 14.2 and 8.3 s with it. It moved 3,300 to 6,700 views. Its effect among equal engines is not measured.

## A surge of churn

On a shared machine, with `--scale 0.03 --history-scale 0.1 --engines 2 --fault 6s:surge:churn:40:24s`, at `4b88578e`. Both engines shared one core with busy loops. Single runs:

| The engines' share of that core | Delivery p99; slowest | First result p50; slowest | Lowest standby share |
| --- | --- | --- | ---: |
| Two thirds | 28; 69 ms | 72; 522 ms | 0.62 |
| One third, with 5 times the history. They answered a third of the surge | 81; 1,704 ms | 1.5; 13.6 s | 0.49 |

A gateway test shows one way to the 1.7 s: a tab drops the slow subscription of a group, and gets the others at the old version of their fetch. That run was not repeated after the fix.

## Rejected, and wrong guesses

- **Credit from the engine.** Deliveries held at three times the capacity without it. One flag bounds the queue, and credit would need a rule for fetches that wait for an input.
- **No standby while any other fetch waits for a read.** With a slow disk one always does, so standbys would never open. Not built.
- **A fixed number of idle slots for standbys** failed TIME8's test. Nine large ones took one poll of 420 ms, the engine counted as lagging, and the other got all new views.
- **Compression in the gateway or on another thread** only moves time, and the whole machine is the next bound. Not built.
- Sharing first counted only the fetches within their tenant's window, and moved 1,000 of a slow engine's 14,000 views. With all queued fetches it moves 6,000.

## What stands in the way

1. A served view still costs an event loop about 108 µs, two thirds of it in the dataflow and the store. Six engines need 8 s for that.
2. A gateway's profile is flat: no function of its own has over 5%. The second handshake is the only large item, and needs a client that remembers its route.
3. At full size, before sharing, ten times the churn left two of 24 engines with a growing queue: first results took 24 s, and deliveries 6.3 s. Those engines kept up with the log. The cause of the
   slow deliveries is not known. A large tenant's lane hydrates and updates in the same turns, which is the first thing to check.
