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

Three alternating pairs are in [docs/benchmarks/baseline.md](../docs/benchmarks/baseline.md).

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
