# Where the time goes at full size

One run of `540a432` by an independent model, with default settings and the simulated primary: 161M rows, 400,000 sockets, 2M subscriptions and 60,000 commits/s.
**Of 1.09 billion results none was wrong, and there was no unnecessary reset.** Another 5,779, around the rewinds, could not be compared. The generator gives up after 120 s without a
primary, so the run ended in the last step, without its final comparison and its count of lost commits.

The questions, written first, were where the time goes with all rows, and what breaks first beyond the peak. One machine holds 22% of the rows, and is 87% busy at the peak.
The 65 machines and 216 cores are those of [the earlier run](../docs/benchmarks/machines.md), held for 25 minutes. One thread in user space carries each machine's traffic.
**The host took 10 to 17% of a typical machine's CPU time, and up to 75% of single ones.** Counters were sampled every 2 s, and metrics every 4 s.

## The table

Shares are of the machines of the role that limits the phase, over the whole phase, since its tail is short. "Kernel" includes sending. "Host" is stolen time. Time on disk (iowait) was under 3% everywhere.

| Phase | Took | Limit, and how it is counted | Half; 90%; last | Computing; kernel; host; idle | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| Bulk load | 182 s | About the same: the primary sends 60 GB, and one tunnel was never seen to carry over 330 MB/s | Log servers and engines: 180; 180; 180 s | Primaries: 33; 20; 6; 41% | All wait for the primary's link |
| Opening 2M subscriptions | **34 s** | 4.3 s: 2.07M views and standbys at 50 µs each, on 24 event loops | Engines and gateways: 32; 32; 32 s. Standbys: 52; 60; 60 s | Engines: 45; 29; 6; 18% | No tail. Engines are busy, and the generator paces all tabs by them |
| Steady state, per delivery | p50 8.7 ms, **p99 106 ms**; 22.6 service cores | One round trip of 2 to 5 ms; 4.8 cores | Medians of each second's figures | Engines: 22; 20; 13; 45%. Gateways: 10; 30; 14; 46% | Waiting for a core: 0.07 to 0.10 s/s per event loop, and the host |
| All engines restart from their disks | **54 s** | 3.3 s: 1 s for the restart, and 1.09M served views | Engines: 36; 48; 52 s | Engines: 47; 32; 9; 11% | Probably more work: an engine read 164 to 887 histories from the log |
| A rewind of 2 s | **7.2 s** | About 1 s: undoing 2 s of commits costs what applying them did. One machine at scale 0.4, without history, takes 0.3 to 1.1 s | Engines: 2; 6; 6 s | Engines: 48; 31; 10; 11% | Store threads built 5,300 indexes, and 9,900 plans waited |
| Every node restarts | **121 s** until a primary is active | About the same, if it must load all 37 GB | Gateways had their results in 15; 19; 19 s | Primaries: 21; 20; 24; 34% | All wait for the primary's link (K7) |

**Engines are busy whenever users wait, and they are building views.** Opening took 1,039 s of their CPU time, or 500 µs per view or standby. They made 32M reads, and read **106 GB from
their stores to send 2.7 GB of results.** After the restart they read 154 GB, wrote 35 GB and received 25 GB from the log, although they had adopted all 60,000 bases:
3,607 inputs were loaded again, and 48,000 resumes needed 8,000 histories from the log.

## Beyond the peak

Each figure is the slowest of its kind, from a commit's or a subscription's arrival.

| Step | Delivery | First result | Notes |
| --- | ---: | ---: | --- |
| Twice the commits for 30 s | 0.8 s | 1.3 s | Holds |
| Three times the commits for 15 s | **3.2 s** | 2.5 s | Commits waited 3.0 s. The primary's event loop was 85 to 90% busy, and the busiest engine's 92% |
| Ten times the churn for 30 s | **3.2 s** | **19 s** | The engines' event loops were 82% busy |
| `comments` is withheld in 2% of the partitions for 40 s | | | Current within 3 s of its end |
| A failover of the primary that loses 2 s | **4.4 s** | 6.2 s | 5,000 index builds again |
| One machine's two engines crash, and restart after 1 s | 1.5 s | 2.4 s | **All 24 engines failed `/readyz`,** and 5,656 inputs were loading. The standby share needed over 70 s to return |
| No fault, for 100 s | 1.2 s | 1.3 s | Gateways declared an engine failed 47 times, and **moved 155,000 views** |

- Outside those steps, 31 of 695 seconds had a delivery over 2 s, up to 6.9 s. In each of them the host took over half of one gateway's machine. That gateway stayed ready.
- With deletes balancing inserts, the engines' disks grew from 72 to 114 GB in 7 minutes, and to 126 GB after their restart. Their memory grew from 46 to 60 GiB in 10 minutes.
  Each primary's grew steadily, from 23.4 to 26.2 GiB in 13 minutes.

## On one machine

Three alternating pairs of `scripts/measure_targets.py` with `--duration 45`, on an otherwise idle 32-core machine, with new seeds. Its host was busy in the first run of `0a24ba4` and the last of `540a432`. No result was wrong.

| Scenario | `0a24ba4` | `540a432` |
| --- | --- | --- |
| `pause-busy-engine`: slowest delivery | 33.2, 7.9, 9.5 s | 4.5, 3.2, 2.6 s, with a standby share of 0.37 to 0.47 |
| `restart-all-engines`: recovery | 27.5, 12.0, 12.8 s | 21.4, 31.6, 16.5 s |
| `peak` at scale 0.4, for 55 s with a rewind: opening the tabs | 17.3, 14.8, 16.1 s | 20.7, 23.6, 20.9 s |
| The same: engine cores | 2.49, 2.28, 2.16 | 3.32, 2.94, 3.05 |

**Standbys are missing exactly when CPU time is scarce.** On another machine, `freeze-1-of-3` took 0.69 and 0.57 s with a standby share of 0.999. It took 8.7 s with a share of 0.57, while
the host took half of the CPU time, and 9.2 s in a fourth run whose share was not recorded.

## Repeating it

Each machine started its share of the nodes, and sampled its own counters. The options of `livejoin bench` were:

```sh
--scale 1 --seed 5151 --duration 1700 --warmup 40 --drain-timeout 90 --fault 0s:external --fault 110s:surge:commits:2:30s --fault 200s:rewind:2s \
  --fault 250s:surge:churn:10:30s --fault 330s:withhold:comments:2%:40s --fault 410s:failover:2s --fault 480s:surge:commits:3:15s --fault 600s:external
```

SIGKILL went to one engine machine at 610 s, to all engines at 690 s, and to all nodes at 867 s. Raise the generator's `UNAVAILABILITY_TIMEOUT` before you repeat the last step.

[Two later runs](full-size-after-speed.md) measured the redesign of reads, restarts and standbys.
