# Superseded figures

The figures of earlier commits, as the manual had them. [The benchmarks](../docs/benchmarks.md) have the current ones.

## Machines

Except where stated, the figures are from AMD EPYC virtual machines with 4 GiB per core. Their traffic passes through a
single-threaded tunnel in user space, whose CPU time is not counted, and they lose 2 to 25% of their CPU time to other
tenants. Under the peak load a bare UDP round trip takes 4 to 7 ms at the median, and **17 to 30 ms at p99**. Each latency
is timed on one clock, so there is no clock error.

| Layout | Log servers | Primaries | Engines | Gateways | Load workers |
| --- | --- | --- | --- | --- | --- |
| A: 48 machines | 6, with 4 cores | 2, with 8 cores | 12, on 6 x 8 cores | 28, on 14 x 4 cores | 40, on 20 x 4 cores |
| B: 79 machines | 4, with 8 cores | 2, with 8 cores | 18, on 6 x 8 cores | 27, with 2 cores | 40, with 2 cores |
| C: 45 machines | 3, with 8 cores | 2, with 8 cores | 12, on 6 x 4 cores | 28, on 14 x 4 cores | 40, on 20 x 4 cores |

## Peak load

```sh
livejoin bench --scale 1 --duration 215 --seed SEED --cluster cluster.json --worker-count 40
```

All runs have default settings, all 161M rows, 400,000 sockets, 2M subscriptions, 60,000 commits/s and about 490,000 deliveries/s.
`76a3214` is one run of 160 s on layout A. The others are the first 60 s of [fault runs](#faults-at-peak) on layout C, on other machines and
another day, so the columns are no alternating comparison. Their percentiles are the medians of each second's, which understates the p99 of
the whole period. No run had a wrong result or a lost commit.

| Figure | Required | `76a3214` | `57e1d14` | `3cc3b16` | `3cc3b16` |
| --- | ---: | ---: | ---: | ---: | ---: |
| Seed | | 201 | 211 | 212 | 213 |
| Memory limit per engine, with page cache (GiB) | | None | 7 for two | 3.6 | 7 |
| Delivery p50 (ms) | | 8.8 | 8.2 | 8.7 | 7.2 |
| Delivery p99 (ms) | 40 | 49 | **54** | **48** | **82** |
| Slowest delivery (ms) | 1,000 | 295 | 279 | 918 | 590 |
| Acknowledgement p99 (ms) | | 145 | 32 | 37 | 30 |
| Service cores | 14 | 16.5 | **14.9** | **16.7** | **15.2** |
| Resident memory of the service (GiB) | 48 without the log's | 87 without the log's | 38 | 36 | 41 |

With limits of 3.6 GiB, engines and gateways stay within 48 GiB, but have no room for the loss of a machine. First results were not
measured apart from the faults; their p99 was 79 ms at `0fc532f`, and 61 ms at `76a3214`.
[What the disk costs](disk-cost.md) has the engines' profile. `--in-memory` trades the memory back for CPU time and a fast takeover.

Delivery latency counts from the acknowledgement, so a slow acknowledgement shortens it. All 2,000 tabs of a popular board are on one
load machine, and queue in its tunnel. For the acknowledgement on loopback, see
[the write path alone](../docs/benchmarks/components.md#the-write-path).

### One machine

```sh
livejoin bench --binary BUILD --scale 1 --history-scale 0 --duration 30 --seed SEED
```

The full rates with reduced history, on an otherwise idle 32-vCPU virtual machine. The builds alternated for the seeds 7311 to 7313, under the
generator of `6176063`, which took another 11 cores. No result was wrong. During the third pair the vCPUs waited about 30 s for their host.

| Figure | Required | `76a3214` | `6176063` |
| --- | ---: | --- | --- |
| Delivery p99 (ms) | 12 | 46, 44, 64 | **36, 22, 32** |
| Arrival to delivery p99 (ms) | 30 | 86, 82, 114 | **74, 65, 77** |
| Acknowledgement p99 (ms) | 15 | 44, 42, 61 | **38, 33, 42** |
| First result p99 (ms) | | 82, 86, 116 | 59, 44, 58 |
| Service cores | 10 | 13.4, 13.1, 12.9 | **13.9, 13.8, 13.5** |
| Of those, engines | | 4.1, 4.0, 3.9 | 5.0, 4.9, 4.8 |
| Service memory (GiB) | | 32.6, 32.8, 32.6 | 29.7, 29.4, 29.1 |

## Faults at peak

The runs of `3cc3b16` above continued with [one fault per role](../crates/history/schedules/peak-faults.txt), which started up to 21 s after
their marks. No result of 468M was wrong, no commit was lost, and no subscription was reset. **Most time limits are missed.** Each figure is from one run.

| Fault | Limit | Slowest delivery, or wait of a commit |
| --- | --- | --- |
| A machine with 2 of 12 engines is cut off | 3 s; 1 s through other engines | **18 s; 13 s** |
| Its engines are killed, and restart after 5 s | 3 s | **9.4 s** |
| The first of those, with engines limited to 3.6 GiB | 3 s | **Over 120 s.** The other engines reach their memory budget, and refuse 57,000 subscriptions |
| A machine with 2 of 28 gateways is cut off | 10 s | **18 s** |
| The log's leader is cut off | 2 s | Commits wait up to 0.8 s |
| The active primary is cut off | 2 s | Commits wait up to **11 s** and **19 s**. The standby is active after 1.2 s, and the generator's writers notice after 3 s or more |

These runs had no standby views, so each engine that remained read about 20,000 views from its disk,
at about 1,300 per second. `76a3214`, which kept all rows in memory, took [3.4 s](#failures-and-skew-at-peak).
A takeover with standbys is measured only [scaled down](../docs/internals/engine-restarts.md#takeover-time).

## The giant team and a killed engine

**The giant team misses its limits by far when an engine is killed** (`--scale 0.15 --engines 4 --duration 28 --fault 8s:kill:engine`,
`2f9d2e3`, two runs on a shared 32-core machine). No result was wrong, missing or reset, but its slowest delivery took 15 and 29 s. The others'
slowest delivery took 16 and 14 s through the killed engine, and 0.6 and 14 s through the rest. Scale 0.25 was last measured at `7b0a919`, before
views [waited for a restarted engine's history](../docs/internals/engine-restarts.md#resumes): 38 s, with resets.

**The sections below were measured at `76a3214` or earlier, with all rows in memory.**

## Roofline

The bounds are reasoning from measured unit costs: 8 µs per socket write, 5 µs per read, 0.13 ms of CPU time per fsync,
[0.9 µs per commit in the operators](operators.md#roofline), and 2 µs per commit
[in the primary](write-path.md#roofline). The measured figures are from [seed 201](peak-load.md#four-runs-with-all-rows-in-memory).

| Stage | Work per second | Bound | Measured | The difference |
| --- | --- | --- | --- | --- |
| Primary, serial thread | 60,000 commits | 0.12 cores | 0.49 | Cache misses in the row store, and copies |
| Log, 6 servers | 3 copies of 31 MB; 1,800 fsyncs; 30,000 link messages | 0.8 cores | 4.0 | Not profiled; it includes TLS and compaction |
| Engines | 2 copies of 185,000 rows; 10,000 first results at 50 µs; 100,000 link writes | 1.5 cores | 5.1 | 22% is in the kernel. The rest is flat: no function exceeds 4% |
| Gateways | 265,000 socket writes; 100,000 link reads; 490,000 deliveries at 1 µs | 3.1 cores | 6.8 | 49% is in the kernel, mostly writes and wake-ups |
| Service | | 5.4 cores | 15.9 | |
| Delivery, median | 3 hops from the log, less the acknowledgement's 2 | 2 to 3 ms here | 5.9 ms | Queues in the tunnels |
| Acknowledgement, median | Half an interval, 2 fsyncs, 7 hops | 3 ms on loopback; 21 ms here | 24 ms | The primary's tunnel |

| State | Bound | Measured |
| --- | --- | --- |
| A row in an engine, per replica | About 165 bytes of used values | 280 bytes, with indexes, views and history. [By table and view](../docs/benchmarks/operators.md#memory) |
| A connection with 5 subscriptions, in a gateway | About 1 KiB of cursors and claims | 10 KiB, with its share of the process; the kernel holds another 4.5 KiB |

## Failures and skew at peak

Each row is one run on layout B, at the full rates. **None had a wrong result, a lost commit or an unnecessary reset.** Recovery is
the time from the fault until the last affected subscription is current. A frozen machine's processes get SIGSTOP, so
their connections stay open and silent.

| With all rows, at `fe1c285` | Required | Goal | Recovery | Details |
| --- | --- | --- | --- | --- |
| A machine with 3 of 18 engines freezes | 10 s | 2 s | 3.4 s | No disconnect. 11,223 subscriptions waited over 250 ms |
| 2 of 27 gateways are killed | 10 s | 2 s | 1.5 s | 30,000 tabs resume; no delivery took over 1.5 s |
| The log's leader freezes | 10 s | 2 s | 2.1 s | Acknowledgements took up to 1.3 s, and deliveries 0.5 s |
| A rewind of 2 s | 2 s | 2 s | 1.5 s | 132,657 resets, as whole results and without pacing |
| All 400,000 tabs reconnect | 60 s | 20 s | 10.6 s | The generator lags by up to 3 s meanwhile |
| Cold start | | | 13 s | From the end of the 240 s bulk load until every tab has its results |

The report does not separate the frozen engines' subscriptions from the others, so "the others stay within 2 s" is not
established for that row; its slowest delivery took 2.8 s.

**A gateway machine that vanishes silently misses the 10 s target.** Its tabs get no TCP reset, and notice only
[their own timeout](../docs/reference/client.md#reconnecting-and-tokens) of up to 50 s. [Sizing](../docs/guide/cluster.md#sizing) says how to avoid that.

| With `--history-scale 0` | Commit | Outcome |
| --- | --- | --- |
| Rolling restart of log servers, primaries and engines | `cabf905` | 430 s in all. No disconnect; deliveries and acknowledgements took at most 0.9 s |
| The same, with one team at 10% of the commits | `fe1c285` | **Commits stopped for 43 s:** the active primary was stopped while the standby reloaded. [Record files](../docs/internals/log.md#lagging-readers) now prevent that reload, which is tested on one machine and not in this layout |
| Rolling restart of the 27 gateways | `0c78779` | 320 s in all. Delivery p99.9 0.6 s, and at most 14.9 s: the gateways are 90% full, so a tab may try many |
| One view with 20,000 tabs, and one team with 10% of the commits | `3950ac3` | Delivery p99 57 ms, and at most 246 ms |
| 5% of the tabs stop reading for 20 s | `0c78779` | The others: at most 260 ms. The stopped ones are current 0.2 s after they read again at p99, and 1.8 s at most |
| No commits, 2M subscriptions (`--no-commits`) | `f8d9cce` | **0.79 cores**: 2 are required, and the goal is 0.5. That is without [heartbeats](../docs/reference/protocol.md#heartbeats), which [add about 0.4 cores](gateway-cpu.md#idle-cost) with a quarter of the tabs visible, extrapolated from scale 0.11 |

## Beyond the peak

One run of 40 to 45 s each, with `--history-scale 0`, and no wrong result.

| Load | Machines | Commits/s held | Acknowledgement p50 / p99 | Service cores |
| --- | --- | ---: | --- | ---: |
| `--commit-rate-factor 2 --tab-share 0.5` | B | 120,000 | 26 / 150 ms | 16.5 |
| `--scale 2`: 4M subscriptions, 800,000 sockets | 121 of A and B | 120,000 | 2.1 / 2.9 s | 17.9 |
| `--commit-rate-factor 3 --tab-share 0.33` | A | 173,000 of 180,000 | 2.0 / 2.9 s | 11.8 |

Twice the peak is held, but with a standing queue of 2 s, so the goal of three times is missed. **The bottleneck is the
single writer's network path:** it sends each row to three replicas, and its machine's tunnel saturated at 440 MB/s in the last
run. Its serial thread is next, at 88%. The service's cores are low in the last two runs because a saturated writer makes
fewer, larger records.

## Comparison with the baseline

The tag `baseline` (`4f2c62b`) is the first commit that runs the whole workload end to end. This page compares `8fbafc3`,
called current below, with it. At the full rates, current halves the median acknowledgement latency and needs 10% less memory.
Its delivery latency shows no gain. At 5% of the rates, it needs more memory, and its delivery p99 is about the same.

### Method

In a checkout of each commit, alternating between them, for the seeds 7201, 7202 and 7203:

```sh
cargo build --release -p livejoin
target/release/livejoin bench --scale 0.05 --duration 15 --seed $SEED --report small.json
target/release/livejoin bench --scale 1 --history-scale 0 --duration 30 --seed $SEED --report large.json
```

An otherwise idle 32-vCPU virtual machine (AMD EPYC, 128 GiB) ran everything, with default settings and no warm-up runs.
All twelve runs are below. Each exited with status 0, without a wrong result, a missing delivery or a lost commit.
The host had other tenants: the vCPUs waited for it for 12, 3 and 4 s in total during the baseline's three seeds, and for
5, 4 and 5 s during current's.

Each commit runs its own load generator, and the two [measure](../docs/bench.md#method) differently:

- **Read** latencies end when the generator reads the message. They are the baseline's `latency_ms` and `ack_latency_ms`,
  and current's `read_latency_ms` and `ack_read_latency_ms`. Compare these columns.
- **Kernel** latencies end when the message arrives at the socket. Only current reports them. Its idle-stream latency is
  of this kind and the baseline's is a read latency, so that column favors current.
- The baseline's generator wakes for each message, and current's reads once per 1 ms tick. The tick adds up to 1 ms to
  current's read times and first results. It also saves the gateways the wake-ups on loopback, so part of the
  difference in cores is not a gain of the service.

Latencies are in milliseconds. Service cores and memory cover the log servers, engines and gateways.

### Full rates, reduced history

2,000,000 subscriptions and 491,000 to 500,000 deliveries/s. `--history-scale 0` keeps about 22% of the rows, so memory
and load time are not those of the [peak workload](#peak-load). The service shares the 32 vCPUs with the
generator (9.7 to 10.7 cores) and the two primaries (2.0 to 2.2), so latencies include waiting for a CPU.

| Seed | Commit | Delivery, read: p50 / p99 / max | Delivery, kernel: p50 / p99 / max | Idle-stream p99 | Acknowledgement, read: p50 / p99 / max | Acknowledgement, kernel: p50 / p99 | First result p50 / p99 |
| --- | --- | --- | --- | ---: | --- | --- | --- |
| 7201 | baseline | 5.8 / 57.6 / 147 | | 43.0 | 34.0 / 72.2 / 126 | | 9.1 / 64.0 |
| 7201 | current | 3.4 / 36.9 / 95 | 2.1 / 21.0 / 83 | 21.5 | 12.9 / 31.9 / 109 | 12.0 / 30.2 | 5.4 / 39.4 |
| 7202 | baseline | 2.8 / 40.2 / 174 | | 27.0 | 26.6 / 51.2 / 94 | | 6.8 / 41.5 |
| 7202 | current | 6.9 / 54.8 / 188 | 5.2 / 39.2 / 186 | 45.8 | 14.0 / 43.8 / 166 | 13.1 / 41.7 | 7.0 / 59.1 |
| 7203 | baseline | 4.8 / 61.2 / 299 | | 54.5 | 34.6 / 72.2 / 141 | | 10.4 / 78.3 |
| 7203 | current | 5.8 / 64.8 / 226 | 3.9 / 53.5 / 215 | 63.5 | 17.7 / 44.0 / 232 | 16.6 / 42.2 | 9.6 / 86.0 |

| Seed | Commit | Commits/s | Service cores | Service GiB | Bulk load, s | Results verified |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| 7201 | baseline | 60,029 | 13.56 | 36.0 | 60.5 | 46,551,372 |
| 7201 | current | 60,029 | 13.12 | 32.7 | 41.4 | 50,714,116 |
| 7202 | baseline | 60,004 | 13.47 | 36.2 | 55.6 | 47,389,688 |
| 7202 | current | 60,004 | 13.10 | 32.8 | 45.6 | 48,291,075 |
| 7203 | baseline | 59,965 | 13.76 | 36.2 | 54.6 | 46,949,027 |
| 7203 | current | 59,965 | 13.18 | 32.7 | 45.0 | 49,025,371 |

Every run of current beats every run of the baseline in acknowledgement p50 and p99, cores, memory and load time. For two
of the three seeds, current is worse in read delivery p50 and p99, idle-stream p99, first-result p99 and the maximum
acknowledgement latency. The two commits' ranges overlap in each of these.

### 5% of the rates, full history

100,000 subscriptions and about 25,000 deliveries/s.

| Seed | Commit | Delivery, read: p50 / p99 / max | Delivery, kernel: p50 / p99 / max | Idle-stream p99 | Acknowledgement, read: p50 / p99 / max | Acknowledgement, kernel: p50 / p99 | First result p50 / p99 |
| --- | --- | --- | --- | ---: | --- | --- | --- |
| 7201 | baseline | 0.64 / 10.5 / 18.7 | | 2.9 | 5.2 / 8.7 / 17.3 | | 1.5 / 4.0 |
| 7201 | current | 1.18 / 9.9 / 14.8 | 0.34 / 5.7 / 11.3 | 5.3 | 4.6 / 8.1 / 16.3 | 4.2 / 7.6 | 1.8 / 4.2 |
| 7202 | baseline | 0.61 / 10.0 / 42.8 | | 1.7 | 5.0 / 8.4 / 19.6 | | 1.4 / 4.7 |
| 7202 | current | 1.03 / 11.4 / 41.2 | 0.32 / 5.2 / 10.2 | 1.2 | 4.5 / 8.3 / 44.0 | 4.1 / 7.6 | 1.8 / 5.3 |
| 7203 | baseline | 0.64 / 9.2 / 16.5 | | 1.6 | 5.1 / 9.6 / 96.8 | | 1.5 / 3.7 |
| 7203 | current | 1.23 / 9.5 / 13.2 | 0.38 / 5.5 / 11.1 | 1.1 | 4.7 / 8.1 / 14.0 | 4.3 / 7.6 | 1.8 / 4.3 |

| Seed | Commit | Commits/s | Service cores | Service GiB | Bulk load, s | Results verified |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| 7201 | baseline | 3,001 | 1.28 | 5.6 | 14.3 | 1,526,514 |
| 7201 | current | 3,001 | 1.11 | 6.1 | 8.5 | 1,521,398 |
| 7202 | baseline | 3,031 | 1.22 | 5.8 | 11.7 | 1,535,276 |
| 7202 | current | 3,031 | 1.05 | 6.5 | 8.8 | 1,538,553 |
| 7203 | baseline | 3,010 | 1.16 | 6.1 | 12.6 | 1,494,618 |
| 7203 | current | 3,010 | 1.12 | 6.9 | 9.7 | 1,503,099 |

Current needs fewer cores, and loads and acknowledges sooner. Its median read delivery and first result are later by
0.3 to 0.6 ms, which is within the generator's tick. It needs more memory because log servers
[keep what they free](../docs/internals/log.md#bounds): together they take 1.6 to 2.0 GiB instead of 0.6 to 0.7, which outweighs the engines'
saving of 0.5 GiB.

## The source's memory

`scripts/measure_source.py` runs an active and a standby source on a table of comments, which is routed through one issue per 50 comments.
It needs Linux and PostgreSQL's server programs. The log and PostgreSQL were on a `tmpfs`, and the sources' files on a disk whose page cache
held them. Other work shared the 32 vCPUs, so durations are upper limits. Peak memory is resident memory, without that page cache.

```sh
TMPDIR=/dev/shm scripts/measure_source.py target/release/livejoin --source-directory /var/tmp
```

This is one run of a build whose file held pages of rows. The present one needs about 6 bytes more memory and 8 more on disk per row, and has not been measured at this size.
The run had 50M rows of 7 bytes of text, at a load average of 25 to 130. Each source's file had 43 bytes per row.

| Stage | Duration, s | CPU: active, standby, s | Peak memory: active, standby, MiB |
| --- | ---: | ---: | ---: |
| The first copy | 704 | 491, none | 489, none |
| The standby's load from the log | 223 | 6, 203 | 491, 546 |
| 10,000 updates of random rows per second | 20 | 16, 9 | 487, 543 |
| One update of 49,000 scattered rows | 4 | 4, 0 | 462, 451 |
| One update of 1M rows | 68 | 66, 16 | 459, 456 |

The disk costs most when updates are spread evenly over a table that exceeds the cache. This compares that case with `--in-memory`, for
`--row-count 3000000 --body-bytes 100`: the median and range of three alternating runs, at a load average of 10 to 25. Latency runs from
PostgreSQL's flush until the log has the commit.

| Active source | On disk | `--in-memory` |
| --- | ---: | ---: |
| The first copy, s | 15.2 (12.8 to 16.7) | 9.7 (9.4 to 10.3) |
| At 10,000 updates per second: p50, ms | 7 (7 to 11) | 6 (5 to 6) |
| The same: p99, ms | 23 (19 to 29) | 11 (9 to 14) |
| The same: cores | 0.76 (0.74 to 0.78) | 0.44 (0.40 to 0.50) |
| One update of 100,000 scattered rows, s | 6.9 (6.1 to 7.0) | 1.9 (1.8 to 2.2) |

Both times of the first copy are for a build that copied on one thread. The present one copies 2.5M rows with routings, as in `examples/normalized`, in
13 s on four cores of a machine with a load of 60, where `COPY` takes 2.3 s.
