# The first runs at peak

## Steps

| Run | Outcome |
| --- | --- |
| Full rates on one machine, history 0, at the [baseline](baseline.md) | 13.8 cores, delivery p99 82 ms, acknowledgement p50 55 ms. The primary's serial thread was saturated: see [write-path.md](write-path.md). |
| Scale 1 on 37 machines, at `1395366` | The figures are in [docs/benchmarks.md](../docs/benchmarks.md). The rates held for 10 minutes, through key expiry and the first compactions. |

## What the 37-machine run showed

- **Latency misses its targets.** The primary's own commit latency averaged about 18 ms, against a whole acknowledgement of 5 ms on
  loopback at a tenth of the load. A commit crosses at least six tunnelled hops, and the tunnels took about as much CPU as the
  nodes. How much of the p99 is the network's and how much is ours has not been profiled.
- **The standby primary fell behind** and logged 2,460 false frontier violations, each with a reload. Engines logged none. The
  same fault was found with 8 log servers on one machine and fixed after this build, but not rerun at this scale.
- **The closing `sync` timed out** for 11,334 of 400,000 tabs. Each worker repeats `sync` for all its late tabs every 100 ms,
  which is up to 4M requests/s through the tunnels, so the guess is that the generator overloaded itself and the gateways. It is
  only a guess: the two gateways that were inspected had refused nothing. Until it is explained, a gateway fault is possible.
- Service memory rose from 100 to 105 GiB, most of it in the first two minutes. Each log server's disk held 6 GB after the load and 8 GB later.
- About 0.8% of one engine's parts were fetched because no push had arrived.

## A lagging input

The first gateway held a stalled connection's deltas up to 1 MiB per view, so a stall would have cost memory per subscription.
It now drops them after 3 s without progress. Its first version dropped even a single delta, which failed an existing test of
recovery time; keeping up to four is also cheaper than fetching them again.

One of the 60 s runs reported a 2.1 s delivery before its fault, while five benchmarks and compilers shared the machine.
