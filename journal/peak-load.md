# The runs at peak

[docs/benchmarks.md](../docs/benchmarks.md) has the current figures and the layouts A and B. No run had a wrong result. Latencies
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
