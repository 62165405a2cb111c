# Tail latency and CPU time of the read path

All runs are `livejoin bench --history-scale 0` for 15 or 20 s on an otherwise idle 32-vCPU AMD EPYC virtual machine.
Small runs shared it with up to three others. Latencies are in milliseconds.

## Where the p99 came from

Delivery p99 was 10 to 21 ms at a p50 of 1 ms. The suspects were the generator's queue for a board with 2,000 tabs, the
1,000-row transaction, and the gateway's rounds of 256 connections. Kernel receive timestamps separate them (one run each):

| Scale | p99 until read | p99 until arrival | Popular views, p50 / p99 | Other views, p50 / p99 |
| --- | ---: | ---: | --- | --- |
| 0.05 | 12.2 | 7.9 | 3.4 / 12.7 | 0.6 / 5.2 |
| 0.1 | 19.8 | 7.6 | 4.2 / 10.2 | 0.6 / 4.8 |
| 0.2 | 23.7 | 9.0 | 3.6 / 8.6 | 0.9 / 9.0 |

From scale 0.1 on, most of the figure was the generator's queue. The rest is the product's: a gateway writes a popular
board's hundreds of sockets one after another, and pacing delayed other views by up to 4 ms. The seconds with the
1,000-row transaction do not stand out consistently. The round size was not varied. Spreading a board's tabs over
workers was not built, since each would need the board's whole model.

## Pacing interval

Scale 0.04, `LIVEJOIN_MIN_UPDATE_INTERVAL_MS`, seeds 1, 2 and 3:

| Interval | Messages/s, mean | Gateway cores | Delivery p99 | p99 without popular views |
| ---: | ---: | --- | --- | --- |
| 0 | 10,740 | 0.261, 0.254, 0.247 | 6.2, 5.6, 6.0 | 1.9, 1.9, 1.7 |
| 4 | 10,717 | 0.275, 0.262, 0.261 | 6.2, 6.5, 6.9 | 4.2, 3.7, 3.9 |
| 10 | 10,307 | 0.287, 0.272, 0.274 | 10.6, 10.6, 11.0 | 10.7, 10.6, 10.9 |
| 25 | 9,002 | 0.289, 0.298, 0.276 | 25.6, 25.7, 25.9 | 25.7, 25.9, 25.9 |

The expected trade-off does not exist in this workload: 0 has the lowest latency and the lowest CPU time in every seed,
so the default changed from 4 to 0. By reasoning, the 3 ms commit interval already merges changes, and timers and merges
cost more than the writes that they save.

## CPU time

At full rates, 65% of a gateway's profile was in the kernel, and 16% in `_raw_spin_unlock_irqrestore`, which we attribute
to waking the receiver on loopback. No function of the gateway exceeded 2%. The generator's profile was flat too.

- Prefetching cursors, views and connections in groups: 1.51 to 1.45 gateway cores at scale 0.2, in one pair of
  concurrent runs. That is too little evidence to call it a gain.
- The generator now reads its sockets once per 1 ms tick. This removes a cost of loopback, not of the product.

| Scale 1, one run each | Messages/s | Gateway cores | Generator cores | Delivery p50 / p99 | p99 until read |
| --- | ---: | ---: | ---: | --- | ---: |
| With prefetching | 227,000 | 7.03 | 10.0 | 9.3 / 103 | 125 |
| Also ticks and no pacing (`43bb572`) | 270,000 | 6.73 | 10.2 | 2.4 / 21.5 | 37.6 |

CPU time per message fell from 31 to 25 µs in the gateways and from 44 to 38 µs in the generator, but the totals hardly
moved. The rows are not a controlled comparison: the second also has changes to the engine and the write path, and the
first was profiled and waited 60 s for its host's CPUs, against 3 s.

## Resume history in memory or from the log

Scale 0.05, 20 s, `--fault 11s:reconnect --fault 16s:kill:engine`, seeds 1, 2 and 3. No run had a reset or a wrong result.
Cores are means over the whole run.

| `LIVEJOIN_HISTORY_BYTES_MAX` | Slowest recovery from the reconnect (s) | From the engine kill (s) | Log cores | Engine cores | Peak MiB of 3 engines |
| --- | --- | --- | --- | --- | --- |
| 256MiB | 2.69, 2.65, 2.24 | 1.29, 1.25, 1.23 | 0.86, 0.81, 0.80 | 0.69, 0.66, 0.67 | 1,764, 1,769, 1,791 |
| 1MiB | 4.23, 4.85, 2.65 | 1.70, 1.38, 1.52 | 1.11, 0.99, 0.84 | 0.92, 0.85, 0.74 | 1,624, 1,630, 1,656 |

Reading from the log saves 8% of the engines' memory, and is slower and costs more CPU time in every seed. The default
stays at 256 MiB. The runs are too short to fill that limit, so they understate its memory.
