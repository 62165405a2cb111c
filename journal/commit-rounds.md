# One round per commit, and feeds that do not delay it

## Problem

At peak an acknowledgement had a p99 of 25 to 32 ms on one machine. On separate machines the log took 4.0 cores, and the writer's
machine saturated at twice the peak. With 1,000 engines the p99 was 43 ms at 1% of the peak. A commit of 100,000 rows delayed
other tenants by 0.6 s. [write-path.md](write-path.md) has the earlier work.

All figures here are from an 8-core virtual machine, unless they say otherwise. Latencies are in milliseconds. The default load is

```sh
scripts/measure_write_path.py livejoin --binary BUILD --duration 25 --scale 0.05 --history-scale 0 --partition-count 10000 \
  --tab-share 0.004 --commit-rate-factor 20 --engines 1 --gateways 1 --worker-count 4
```

which is 60,000 commits/s with few tabs. It keeps 4 to 6 of the cores busy, and equal runs differ by up to 50% in their p99. A
difference in p99 below that is not established by one pair of runs.

## The account, before

| Thread | Cores | In the run queue | Wake-ups/s | Traffic |
| --- | ---: | ---: | ---: | --- |
| A log server's event loop | 0.18 | 0.12 to 0.15 | 1,500 to 1,900 | 1,200 to 1,900 messages/s |
| Its journal | 0.12 | 0.23 | 2,200 | 550 fsyncs/s, 37 MB/s |
| Its flushes | 0.21 | 0.04 | 200 | 17 MB/s. Half of the time is LZ4, and a fifth the kernel clearing new pages |
| The primary's state machine | 0.33 | 0.24 | 2,200 | |
| Its link threads | 0.14 | 0.26 | 2,400 | 110 MB/s |
| Its HTTP threads | 0.43 | 0.30 | 3,600 | |

**The tail is the number of wake-ups.** With the data on tmpfs the p99 was still 19, and a journal "write" still took 2 to 4 ms at
p99. `perf sched` showed woken threads waiting behind threads of every kind while a quarter of the cores' time was idle: this
kernel is configured to pack tasks onto few vCPUs. An acknowledgement passed 18 wake-ups in sequence. It now passes 11.

**Six servers,** with TLS, compressed batches and compaction (`--retention 10s`), took 2.2 cores at 256 records/s: 0.91 in event loops, 0.90 in
flushes and merges, and 0.40 in journals. The cipher was under 0.05 cores. Merges and the second fsync, which short runs on
three servers lack or share, are thus part of the gap to the roofline. The rest of the 4.0 cores on separate machines was not
profiled. The guess is their slower processors, and tunnels that make each message several times as expensive.

**Spikes.** Those of this load come every 10 s, with the 1,000-row commit. The generator's own lag then reaches 50 to 80 ms, which
is most of the spike. Spikes every 5 s did not occur on this machine, whose file system has no journal, and remain unexplained.

## Changes

| Change | Gain by itself |
| --- | --- |
| Inline parts, for up to three servers | 550 fsyncs/s per server became 293, and the writer's 110 MB/s became 37. The log: 1.56 and 1.50 cores became 1.26 and 1.27. Acknowledgement p50: 7.2 and 11.4 became 6.4 and 10.2 |
| Disk workers that sleep without yielding, and staggered flushes | Measured together: none (p50 6.6 and 6.1 became 6.6 and 6.2). Kept by reasoning: a quorum cannot hide three flushes at once |
| No link threads in the primary, for up to three servers | p50: 6.6 and 6.2 became 5.6 and 5.3. p99: 29 and 23 became 20 and 18. The state machine's CPU is the same. It now sends a large commit three times itself, so applying 58 MB takes 0.3 s instead of 0.2 |
| A commit is announced before it is applied; responses are written before requests are freed | Not measured apart |
| Followers see commits themselves | p50: 4.8 and 6.0 became 4.5 and 5.6. Arrival to delivery p99: 34 and 36 became 24 and 29. In simulated time with hops of 10 ms, the mean is below 33 ms, and was 49.5 |
| Feeds on followers | The leader's 146 MB/s became 74. No gain in latency on loopback |
| One compression per batch, for more than three servers | The writer's 109 MB/s became 69. Its link threads take 0.28 cores instead of 0.14 |
| A learner's entries share the write of parts | 311 fsyncs/s, beside a voter's 604 |
| Paced progress | See [below](#fan-out) |

Together, in alternating runs with seeds 1 to 3. The later build also has other changes, which freed a core in the engine.

| Build | Acknowledgement p50 | p99 | Arrival to delivery p99 | Log cores |
| --- | --- | --- | --- | --- |
| `1232c4c` | 6.3, 6.9, 6.0 | 19, 27, 19 | 29, 60, 34 | 1.46, 1.37, 1.32 |
| `829e28f` | 4.6, 4.4, 4.4 | 17, 19, 16 | 21, 22, 20 | 1.17, 1.14, 1.15 |
| Six servers with TLS, `1232c4c`, one run | 12.6 | 45 | 81 | 2.05 |
| The same, `829e28f` | 6.1 | 26 | 31 | 1.89 |

The generator's own lag has a p99 of 3.5 to 5.7 in the first two rows.

With inline parts and follower commits, the log's fault schedules passed 1,000 seeds with three servers, which erase and corrupt
disks and restore old ones, and the whole simulation passed 1,200 seeds. Another 1,600 passed with inline parts alone.

## Options for fewer rounds

| Option | Outcome |
| --- | --- |
| Parts in the Raft entry | Built. It needs no new recovery, but only works while every voter stores every shard |
| Append the record while its parts are stored, and abort it if they are lost | Not built. It works with any number of servers and saves one hop and one fsync. But a leader must resolve the tail by asking replicas, whose "I lack it" counts only once they are ready, and feeds could not open meanwhile |
| The writer acknowledges on its own quorum, and Raft trails | Not built. Readers would still wait for Raft, so deliveries gain nothing |
| Voters hold all parts for any number of servers | Not built. The leader would send five copies, and a voter could trim nothing that a slow replica lacks |
| Send to two replicas, which relay to the third | Not built. It would save a third of 69 MB/s, for six more messages per record, and a quorum that hides no slow replica |
| Follower commits with learners | Off. The acknowledgement would gain a hop that the learners' readers do not |

## Fan-out

A batch without data costs a log server about 20 µs. Threads for the feeds would keep that cost, and every idle engine would still
wake 300 times per second. So such batches are paced, and an engine asks for a version that a gateway awaits.

| Engines, at scale 0.01 | Build | Acknowledgement p50 / p99 | Delivery p99 | Engine cores |
| ---: | --- | --- | ---: | ---: |
| 400 | Before | 25 / 49 | 52 | 4.7 |
| 400 | Inline parts and pacing | 6.0 / 14 | 7.2 | 3.3 |
| 500 | `1232c4c` | 32 / 68, 34 / 61 | 39, 55 | 4.9 |
| 500 | `829e28f` | 5.4 / 20, 6.2 / 18 | 8.6, 10 | 3.9, 4.3 |

This machine has no memory for 1,000 engines.

## Large commits

`--giant-team --scale 0.04 --duration 45`, one run each. The team's own acknowledgement p99 of 4 to 7 s was the generator, which
evaluated its filtered pages by full scans. The commit itself takes 60 to 220 ms to parse, and then holds up others:

| Build | Validation | Apply | Longest poll of a log server | Others' slowest acknowledgement |
| --- | --- | --- | ---: | ---: |
| Before | 234 to 561 | 43 to 61 | | 635 |
| Updated rows are computed again instead of kept; no link threads | 50 to 72 | 121 to 170 | 112 | 258 |
| Readers fetch what exceeds 3 MiB, from one replica | 36 to 61 | 89 to 135 | 13 | 209 |

A later run had 247 ms. Both causes were probably page faults of new buffers. With `--antagonist large-transaction` others still wait 0.48 s, as before: 400,000
inserted rows take 0.4 s on the state machine's thread.

## What failed

- **Leaving the inline path under a backlog.** The first version sent records to all replicas beyond 8 MiB in flight, so that the
  leader's link alone would not look slow. On 45 machines, one isolated leader then started a backlog that grew for 30 s: the
  writer's traffic tripled just when it had to catch up. A window now bounds the leader's queue. That fix has not run on those machines.
- **Raising the index of a read-index answer** to the leader's last entry, for follower commits, would have been unsafe: raft-rs
  commits that index on the follower. Reading its source showed that before the first run.
- **Scheduler settings.** Nice -10, a slice of 0.1 ms, and `SCHED_IDLE` for background threads, switched every 3 s within one run,
  gave a median per-second p99 of 14.8 to 15.9, against 14.8 without.
- **Other codecs,** on batches of 18 kB: the C library of LZ4 compresses at 370 MB/s against 315, to the same 63%. Zstandard reaches
  50%, at 179 MB/s, and decodes at a quarter of the speed.
- **The first preference for followers had no effect.** In a new cluster the leader is healthy 200 ms before they report it, so every
  reader chose it. The account showed one server sending 146 MB/s.

## Open

- The p99 of 15 ms is missed by 1 to 4 ms on this machine.
- **A regression:** with the leader paused at 60,000 commits/s, the slowest acknowledgement took 428 to 508 ms in four runs, against
  274 to 303 in three before. The election still ends after 0.26 s. The other 0.2 s are unexplained; the guess is a TCP timer, when
  the backlog reaches links that carried only heartbeats.
- With three servers the leader's machine is now the busiest: it receives one copy and sends two.
- Replicas still acknowledge every batch to the writer, and the writer repeats every record to the leader, although the direct
  reports make both redundant while nothing fails.
