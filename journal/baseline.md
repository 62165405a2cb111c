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
