# The runs at peak

[Superseded figures](superseded-figures.md) has later runs and the layouts A and B. No run had a wrong result. Latencies
are in milliseconds, and each row is one run.

## Steps

| Commit | Machines, history | Delivery p99 | Acknowledgement p50 / p99 | Cores | Note |
| --- | --- | ---: | --- | ---: | --- |
| [Baseline](baseline.md) | 1, none | 82 | 55 / 101 | 13.8 | The primary's serial thread was saturated: [write-path.md](write-path.md) |
| `1395366` | 37, all | 67 | 21.5 / 61 | 18.8 | 10 log servers, 96.8 GiB. The closing `sync` timed out, and the standby reported false violations |
| `642820c` | 31, none | 54 | 18.6 / 57 | 14.8 | 4 log servers; 3 gateways or 4 workers per machine |
| `3950ac3` | B, none | 61 | 31 / 91 | | One process per machine |
| `cf7c0c9` | B, all | 56 | 22 / 45 | | Link threads in the primary; faster operators |
| `0c78779` | A, none | 52 | 23 / 56 | 15.3 | 12 engines instead of 18 |
| `0c78779` | A, none | 51 | 20 / 50 | 14.8 | `--compress-parts` |
| `fe1c285` | B, all | 61 | 17 / 40 | | Replicas report parts to the leader |

The three final runs are in the manual. Rows without cores are the first 40 s of a fault run, timed until the generator read the message. Equal builds differ by up
to 2x in the acknowledgement p99, with the neighbors' load, so only the first step is an established gain in latency.

## What limits latency on these machines

A UDP echo beside the load showed a round trip of 4 to 7 ms, 17 to 30 ms at p99, and single stalls of 65 ms. One tunnel process
per machine carries all traffic. The primary's is saturated at peak, by 122 MB/s out and 55,000 packets/s.

- **Wrong guess: the primary's serial thread is saturated.** `top -H` showed 99.9% in the main thread's row, which was the
  whole process. `/proc/PID/task` showed 39 to 49%. Moving link I/O off that thread was started for this wrong reason; it did
  raise the highest rate on one machine.
- **Wrong guess: BBR's pacing and its RTT probes make the tail.** With CUBIC, the per-second p99 was the same.
- **Wrong guess: one process per machine shortens the queues.** It did not, since more peers mean more packets at the primary.
- **Compressing parts** sends 39% fewer bytes. It gave a p99 of 50 against 56 on A, and 112 against 81 on B. It stays off.
- **A probe can be the load.** 78 machines that each probed the primary 100 times per second doubled its round trip.
- Spikes of 60 to 100 ms every 5 s appeared in one run on A. They were not explained.

Not built: spreading a popular board's 2,000 tabs over the load machines. It would lower the reported p99 by about 7 ms without
changing the service, and rewinds could no longer be checked on those boards.

## The closing `sync`

At `1395366`, 11,334 tabs did not answer it. Each worker repeated `sync` for all late tabs every 100 ms, up to 4M requests/s. It
now sends one per connection, which is stricter, since a lost one is not repaired. No healthy run has failed since.

## Failures

| With all rows, on B | `3950ac3` | `cf7c0c9` | `fe1c285` |
| --- | ---: | ---: | ---: |
| Rewind of 2 s | 7.9 s | 1.0 s | 1.5 s |
| Frozen engine machine | 15.9 s | 3.0 s | 3.4 s |
| All tabs reconnect | 15.1 s | | 10.6 s |

[recovery-under-load.md](recovery-under-load.md) has the changes. These runs found four more things.

- **A reconnect storm can collapse the network.** With 40,000 tabs per load machine, each tunnel dropped 120,000 packets, TCP
  backed off, and recovery took over 50 s. With 10,000 per machine it took 9 s.
- **Full gateways.** Killing 3 of 27 left room for 393,000 of 400,000 tabs. In a rolling restart, the others filled to their
  limit, a tab's backoff doubled with each refusal, and deliveries took up to 85 s. The delay now doubles once per round of
  all gateways, which gave 14.9 s. The TypeScript client also moved all tabs of a failed gateway to the same successor; it now shuffles its list.
- **A late `hello` was answered with `unauthorized`,** which clients show to users. Packet loss caused 117 of them. It is now
  `unavailable`.
- **A rolling restart stopped commits for 43 s.** Four log servers restarted within 8 s, the standby's feed was answered
  `Expired`, and it began to reload all rows. The active primary was stopped 3 s later. By the code, a restarted log server keeps only
  2 MiB of records, under a second at peak, and the standby lagged by more. The procedure now waits for `livejoin status --check`
  after each node. The reload was [removed later](log-storage.md#records-across-a-restart).
  The new procedure has not been run at peak. In the same run, the worker of the hot team fell 165 s behind after the outage, and
  its deliveries with it.

## A lagging input

The first gateway held a stalled connection's deltas up to 1 MiB per view, so a stall would have cost memory per subscription.
It now drops them after 3 s without progress. Its first version dropped even a single delta, which failed an existing test of
recovery time; keeping up to four is also cheaper than fetching them again.

One of the 60 s runs reported a 2.1 s delivery before its fault, while five benchmarks and compilers shared the machine.

## The slow acknowledgements of seed 204

The fourth peak run had twice the earlier median acknowledgement latency, on other machines and newer code. On one machine,
[the two versions do not differ](baseline.md). To include a network, both ran alternately on the same 14 machines, with 6 log servers and
`--scale 0.25 --commit-rate-factor 4 --tab-share 0.02 --history-scale 0 --duration 20`: 60,000 commits/s and few tabs.

| Acknowledgement p50 / p99 (ms) | Seed 211 | Seed 212 | Seed 213 |
| --- | --- | --- | --- |
| `3bb3ecb` | Output lost | 14.8 / 28.0 | 14.0 / 27.5 |
| `8fbafc3` | 14.8 / 25.0 | 18.2 / 43.8 | 13.7 / 41.0 |

The median did not double, so the machines are its likely cause. But p99 was worse in both complete pairs. One stall of 0.2 s decides the p99 of
so short a run, so this neither shows nor excludes a regression in the tail. The log's new record files are the first thing to measure.

## Four runs with all rows in memory

```sh
livejoin bench --scale 1 --duration 600 --seed 201 --cluster cluster.json --worker-count 40
```

Four 10-minute runs on layout A, with default settings: all 161M rows, 400,000 sockets, 2M subscriptions,
60,000 commits/s and about 490,000 deliveries/s. Seed 201 ran `fe1c285`, and 202 and 203 ran `e111173`. Seed 204 ran `17890d4`,
on another set of machines.

| Figure | Required | Goal | Seed 201 | Seed 202 | Seed 203 | Seed 204 | |
| --- | --- | --- | ---: | ---: | ---: | ---: | --- |
| Wrong results, missing deliveries and lost commits | 0 | 0 | 0 | 0 | 0 | 0 | Goal met |
| Results verified | | | 784M | 794M | 800M | 753M | |
| Slowest delivery (ms) | 2,000 | 250 | 606 | 1,761 | 293 | 485 | Met |
| Delivery p99 (ms) | 50 | 20 | 45 | 71 | 45 | 52 | **Missed in 2 of 4** |
| Delivery p99 on idle streams (ms) | 50 | 20 | 36 | 60 | 42 | 43 | **Missed in 1 of 4** |
| Delivery p99 without the popular boards (ms) | | | 38 | 66 | 40 | 45 | |
| Delivery p50 (ms) | | | 5.9 | 6.8 | 6.2 | 7.2 | |
| Acknowledgement p99 (ms) | 25 | 10 | 78 | 61 | 55 | 115 | **Missed** |
| Acknowledgement p50 (ms) | | | 24 | 25 | 22 | 47 | |
| Arrival to delivery p99 (ms) | | | 96 | 121 | 83 | 139 | |
| First result p99 (ms) | 300 | 50 | 71 | 132 | 78 | 74 | Met |
| Service cores | 40 | 20 | 15.9 | 16.3 | 16.0 | 15.8 | Goal met |
| Engine and gateway memory (GiB) | 160 | 96 | 87.6 | 87.4 | 88.0 | 88.4 | Goal met |
| Cores of the two primaries | | | 2.4 | 2.4 | 2.4 | 2.4 | |
| Cores of the generator | | | 11.7 | 12.0 | 11.7 | 11.8 | |

![Latency, cores, memory and disk use in each second of seed 203](peak.svg)

**The acknowledgement misses its target on this network.** It takes seven network hops in sequence, and one round trip
alone has a p99 near the target. In a sample of seed 201, the quorum of parts took 7 ms and the commit record 10 ms on average, of which
the two disk writes are 2 to 3 ms. The primary's serial thread was 49% busy and its machine's tunnel 100%, at 155 MB/s.
On loopback [the write path alone](../docs/benchmarks/components.md#the-write-path) meets the goal.

Seed 204 missed the delivery target by 2 ms, and its acknowledgements took twice as long throughout, with the same CPU use.
[Direct comparisons](#the-slow-acknowledgements-of-seed-204) attribute the median to the machines, but do not exclude a worse tail.

Seed 202 missed the delivery targets. Its per-second p99 was near 50 ms, and 100 to 200 ms for much of the last three minutes,
with unchanged CPU use and no warning in any log. Other tenants are the likely cause, but that is not proven.

Delivery latency counts from the acknowledgement, so a slow acknowledgement shortens it; the row from arrival to delivery
does not have that bias. All 2,000 tabs of a popular board are on one load machine, and queue in its tunnel.

## On one machine, with rows on disk

`--scale 0.1 --history-scale 0 --duration 40`, seeds 1 to 3, alternating on one 8-core machine, with one generator:

| Build | Service cores | Engine cores | Delivery p99, ms | Acknowledgement p99, ms | Engines, GiB |
| --- | --- | --- | --- | --- | --- |
| `76a3214` | 2.30, 2.25, 2.09 | 0.57, 0.56, 0.52 | 9.0, 13.5, 9.1 | 11.7, 14.3, 10.0 | 2.8 |
| `66ae703` | 2.66, 2.62, 2.62 | 0.99, 0.99, 1.00 | 12.4, 11.1, 12.7 | 13.4, 11.2, 14.3 | 3.6 |

With no cold rows to leave on disk, the store only costs. The other roles use what they did. At scale 0.02, ten times the history took the
engines from 2.9 to 4.4 GiB, with a first result p99 of 20 and 9 ms (one run each).

## With rows on disk

The first build with rows on disk, in one run each on the same machines of layout A, with default settings: all 161M rows, 400,000 sockets, 2M subscriptions,
60,000 commits/s and about 490,000 deliveries/s. The two engines of each machine ran `0fc532f` in a cgroup of 7 GiB, which includes
their page cache. Each kept about 6 GB on disk.

| Figure | Required | Goal | `76a3214` | `0fc532f` | |
| --- | ---: | ---: | ---: | ---: | --- |
| Wrong results, missing deliveries and lost commits | 0 | 0 | 0 | 0 | Goal met |
| Results verified | | | 220M | 209M | |
| Slowest delivery (ms) | 1,000 | 250 | 295 | 573 | Met |
| Delivery p99 (ms) | 40 | 20 | 49 | 111 | **Missed** |
| Delivery p50 (ms) | | | 8.8 | 11.6 | |
| Acknowledgement p99 (ms) | | | 145 | 508 | |
| First result p99 (ms) | 100 | 50 | 61 | 79 | Met |
| Service cores | 14 | 9 | 16.5 | 21.1 | **Missed** |
| Of those, engines | | | 5.6 | 9.9 | |
| Engines and gateways, resident (GiB) | | | 87.1 | 37.5 | |
| The same, with the engines' cgroup limits (GiB) | 48 | 24 | | 46.0 | Met |

**Keeping rows on disk saves over half of the memory, and costs the engines 77% more CPU time**
([profile](disk-cost.md)). `--in-memory` reverses that trade.
The cause of the worse tails is not established: `ba910bc`, which also uses the disk, had a delivery p99 of 60 ms and an acknowledgement p99
of 73 ms on these machines without a cgroup.

### Faults found what healthy runs did not

The first run with faults, at `57e1d14`, collapsed. It had four causes, two of them in the test's layout.

| Observation | Cause | Change |
| --- | --- | --- |
| After an engine machine was cut off, the median delivery took 0.6 to 1.5 s, and the slowest 19 s | All 17,000 views of each takeover opened at once, and competed with live views | Fetches in progress are bounded. The median is now 0.06 to 0.15 s, but the slowest is still 18 s |
| Engines were killed for memory | Two shared a cgroup, and each took its limit for its own | One cgroup each |
| After the log's leader was cut off, acknowledgements fell behind by 5 s and more | Under a backlog the writer sent each record three times | [A backlog stays inline](commit-rounds.md#what-failed). Commits then waited 0.8 s. The bulk load went from 546 to 300 s |
| Commits stopped for good | Three log servers each store everything, and their 24 GB were full after 4 minutes | Shorter runs |

With 3.6 GiB per engine, a healthy engine is at 2.6 GiB and its budget starts at 80%. A takeover passed that, and from then on resumes waited as
long as memory grew, which was until commits paused two minutes later. Nothing exited, but the budget turns a takeover into an outage of some views.

With 7 GiB, one surviving engine answered 36,000 resumes for 21,000 views in 16 s, with 380,000 reads of keys and 120,000 of blocks. Its thread had
59% of the samples, and reads 31%, in a flat profile. On one 8-core machine with a warm page cache, a takeover of 17,000 views took 3.4 s, and
others' deliveries 73 ms. So the cold disk and the slower machines are most of the time. Why deliveries through other engines took 13 s is not known.

Not tried: keeping the views of busy partitions warm on the second replica, and counts that keep no rows.
