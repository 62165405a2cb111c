# The baseline

Commit `4f2c62b`, tagged `baseline`, is the first that runs the main job end to end with all four roles, the replicated
log, and the tests of progress. Later speed changes are compared with it. The designs behind it are in
[progress-tracking.md](progress-tracking.md) and [operators.md](operators.md).

## Figures

One otherwise idle 32-vCPU AMD EPYC virtual machine with 128 GiB ran the cluster and the load generator, with default
settings. The runs used `bfadd2c`, which differs from the tag only by the simulation crate. No run had a wrong result, a
missing delivery or a lost commit. Latencies are in milliseconds.

| `livejoin bench` options | Commits/s | Delivery p50 / p99 / max | Acknowledgement p99 | First result p99 | Service cores | Service GiB | Results verified |
| --- | ---: | --- | ---: | ---: | ---: | ---: | ---: |
| `--scale 0.05 --duration 20 --seed 1` | 2,986 | 0.70 / 10.0 / 16.8 | 8.9 | 4.1 | 1.31 | 5.9 | 1,886,835 |
| `--scale 0.05 --duration 20 --seed 2` | 3,011 | 0.64 / 9.3 / 20.0 | 9.1 | 3.7 | 1.35 | 6.4 | 1,792,317 |
| `--scale 0.05 --duration 20 --seed 3` | 3,005 | 0.64 / 9.7 / 21.1 | 8.7 | 4.0 | 1.26 | 5.7 | 1,865,910 |
| `--scale 0.25 --history-scale 0.02 --duration 15 --seed 4` | 14,982 | 1.41 / 21.0 / 38.4 | 17.7 | 11.1 | 4.34 | 9.8 | 7,636,300 |
| `--scale 1 --history-scale 0 --duration 20 --seed 5` | 60,041 | 6.59 / 81.9 / 201 | 101 | 93.2 | 13.83 | 35.3 | 32,607,195 |

The last two runs shrink the stored rows that no view shows. In the last, the generator (10.1 cores) and the two
primaries (2.3) brought the machine to 26 busy cores, and the median acknowledgement took 55 ms.

A simulated 20 s at 20 records/s sent 2,025 messages from the log to the engines with 300 streams, and 2,034 with
30,000. From engines to gateways it sent 826 and 833.

## The comparison at `fe1c285`

Three alternating pairs used the seeds 7101 to 7103. The next section has their medians at the full rates.

- **The single run above makes the baseline look slower than it is.** Its delivery p99 of 82 ms and acknowledgement p50 of
  55 ms are worse than all three repetitions, which ran for 30 s instead of 20. Set against a kernel-timestamp p99, it would
  suggest a gain of about 4x. With the same end point and alternating runs, the medians differ by 1.3x.
- **The generator changed with the service.** Kernel timestamps and reading once per tick came after the tag
  ([read-path.md](read-path.md#cpu-time)). Running the current generator against the baseline's cluster would separate the
  two, and was not tried.
- **Faster operators did not reduce the engines' CPU time at full rates:** 4.42 to 4.43 cores before, 4.27 to 4.47 after.
  The gateways went from 7.1 to 7.2 cores to 6.7 to 6.9. One possible reason is that the current service coalesces less: with
  the same commits, tabs verified 5 to 13% more versions. These runs were not profiled.
- **Memory moved between roles.** At full rates the engines fell from 32.0 to 32.3 GiB to 26.8 to 27.0, and the log servers
  rose from 1.2 to 1.4 GiB to 2.9 to 3.0. The rise matches the allocator setting that stopped page faults during loads
  ([write-path.md](write-path.md)).
- **Opening all tabs showed no clear gain:** 28, 25 and 17 s before, and 15, 20 and 21 s after.

## The comparison at `8fbafc3`

Three alternating pairs on a new virtual machine are in [the superseded figures](superseded-figures.md#comparison-with-the-baseline).
These are the medians of both comparisons at the full rates, with read latencies:

| Seeds | Commit | Acknowledgement p50 / p99 | Delivery p50 / p99 | Service cores | Service GiB |
| --- | --- | --- | --- | ---: | ---: |
| 7101 to 7103 | baseline | 25.0 / 62.0 | 6.9 / 48.6 | 13.45 | 36.5 |
| 7101 to 7103 | `fe1c285` | 11.0 / 26.5 | 4.5 / 36.4 | 12.78 | 33.2 |
| 7201 to 7203 | baseline | 34.0 / 72.2 | 4.8 / 57.6 | 13.56 | 36.2 |
| 7201 to 7203 | `8fbafc3` | 14.0 / 43.8 | 5.8 / 54.8 | 13.12 | 32.7 |

The 1.3x gain in delivery p99 did not repeat. `8fbafc3` is worse than `fe1c285` in everything but memory, but the unchanged
baseline's acknowledgement p50 also rose by 36%, so figures from two machines do not establish a regression.

## `3bb3ecb` against `8fbafc3`

A peak run on several machines had twice the earlier median acknowledgement latency. To separate the code from the machines,
these commits alternated on a third 32-vCPU virtual machine, with `--scale 1 --history-scale 0 --duration 30`. `3bb3ecb`
is three code changes after `fe1c285`. Both measure read latencies the same way. No run had a wrong result, a missing
delivery or a lost commit.

| Seed | Commit | Acknowledgement p50 / p99 / max | Delivery p50 / p99 / max | Service cores | Service GiB | Bulk load, s | vCPU wait, s |
| --- | --- | --- | --- | ---: | ---: | ---: | ---: |
| 7204 | `3bb3ecb` | 15.2 / 61.4 / 309 | 9.8 / 95.2 / 338 | 12.47 | 32.9 | 59.4 | 28 |
| 7204 | `8fbafc3` | 14.9 / 48.9 / 206 | 7.2 / 75.3 / 281 | 12.13 | 32.9 | 41.4 | 23 |
| 7205 | `3bb3ecb` | 12.0 / 26.4 / 85 | 3.7 / 37.1 / 88 | 12.96 | 32.7 | 40.3 | 4 |
| 7205 | `8fbafc3` | 12.0 / 36.4 / 153 | 4.2 / 41.0 / 138 | 13.00 | 32.6 | 40.5 | 5 |
| 7206 | `3bb3ecb` | 14.7 / 41.2 / 100 | 4.4 / 42.2 / 156 | 12.70 | 32.8 | 41.7 | 20 |
| 7206 | `8fbafc3` | 13.4 / 41.5 / 141 | 4.0 / 41.7 / 133 | 12.72 | 32.6 | 42.3 | 13 |
| 7207 | `3bb3ecb` | 11.6 / 28.5 / 89 | 3.8 / 35.6 / 102 | 12.89 | 33.0 | 41.9 | 3 |
| 7207 | `8fbafc3` | 12.4 / 28.7 / 88 | 3.1 / 35.3 / 116 | 13.07 | 33.2 | 41.1 | 2 |
| Median | `3bb3ecb` | 13.3 / 34.9 | 4.1 / 39.7 | 12.80 | 32.8 | 41.8 | 12 |
| Median | `8fbafc3` | 12.9 / 38.9 | 4.1 / 41.3 | 12.86 | 32.8 | 41.2 | 9 |

- **No regression is measurable.** Each median of `8fbafc3` lies within the range of `3bb3ecb`. Four pairs cannot resolve a
  10% change in p99. For seed 7205, `8fbafc3` had one second with an acknowledgement p99 of 86 ms; the other 29 had 20 to 32.
- **Host contention may explain part of the variation.** The four runs with at most 5 s of vCPU wait have an acknowledgement p50 of
  11.6 to 12.4 ms, and the four with 13 s or more have 13.4 to 15.2, whichever the commit. But seed 7203 had 17.7 ms with
  5 s of wait on the second machine.
- **The peak run remains unexplained by this test.** A regression that needs a real network, the full history, a primary
  with few cores or a window longer than 30 s would not appear here.
