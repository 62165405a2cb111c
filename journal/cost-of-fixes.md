# What the bug fixes cost

`livejoin bench --scale 0.05 --history-scale 0 --duration 15 --warmup 3 --seed 1` ran on an otherwise idle machine with 32 AMD EPYC cores,
three times per commit, alternately. Every run verified 1.6M results, and none was wrong.

| | `953ba5e`, before the fixes | `b9a0e97` |
| --- | --- | --- |
| Cores of log, engines and gateways | 1.02, 1.07, 1.01 | 1.07, 1.01, 1.12 |
| Delivery p99, ms | 7.1, 5.9, 6.1 | 5.8, 6.3, 6.0 |
| Acknowledgement p99, ms | 7.8, 6.6, 6.7 | 6.7, 6.7, 7.3 |
| Arrival to delivery p99, ms | 16.5, 16.1, 13.8 | 14.6, 17.0, 19.2 |

The medians of the first and the last row are 5% and 6% higher, and the ranges overlap. The peak load, a single log server with its second
fsync, and the PostgreSQL source were not measured.

## Against the released commit

The same command, machine type and method. `6a7a552` also has the engines' rows on disk, routings, and 128-bit row ids, so the
difference is not that of the fixes alone.

| | `76a3214` | `6a7a552` |
| --- | --- | --- |
| Cores of log, engines and gateways | 1.23, 1.12, 1.04 | 0.98, 0.98, 0.98 |
| Peak memory of the engines, GiB | 1.40, 1.39, 1.39 | 2.14, 2.11, 2.12 |
| Delivery p50, ms | 0.36, 0.42, 0.35 | 0.52, 0.58, 0.52 |
| Delivery p99, ms | 6.4, 5.7, 5.3 | 5.7, 6.2, 6.3 |
| Acknowledgement p99, ms | 7.9, 7.6, 7.3 | 7.2, 7.3, 6.4 |
| Arrival to delivery p99, ms | 18.2, 16.3, 15.4 | 15.3, 16.6, 15.1 |
| First result p99, ms | 5.1, 4.1, 4.0 | 7.3, 5.7, 4.5 |
| Bytes of a tab's first results | 31,327 | 32,478 |

`74f8652` also has the send window on the links to gateways. Memory and the nodes' own cores were not recorded.

| | `76a3214` | `74f8652` |
| --- | --- | --- |
| CPU time of the machine, with the load generator, s | 109, 81, 74 | 99, 86, 85 |
| Delivery p50, ms | 0.47, 0.45, 0.30 | 0.69, 0.68, 0.56 |
| Delivery p99, ms | 7.4, 5.7, 5.3 | 6.6, 6.4, 6.9 |
| Arrival to delivery p99, ms | 19.1, 14.9, 14.4 | 19.5, 16.6, 17.3 |
| First result p99, ms | 7.7, 4.8, 4.9 | 10.1, 7.4, 5.2 |

`53aef81` has all but the last few fixes. Every run verified 1.5M to 1.6M results, and none was wrong.

| | `76a3214` | `53aef81` |
| --- | --- | --- |
| Cores of log, engines and gateways | 1.36, 1.22, 1.04 | 1.36, 1.09, 1.15 |
| Peak memory of the engines, GiB | 1.39, 1.38, 1.39 | 2.12, 2.10, 2.15 |
| Delivery p50, ms | 0.45, 0.54, 0.37 | 0.76, 0.55, 0.61 |
| Delivery p99, ms | 6.9, 6.5, 6.1 | 6.8, 5.7, 6.5 |
| Acknowledgement p99, ms | 10.3, 8.0, 7.1 | 9.4, 7.0, 7.7 |
| Arrival to delivery p99, ms | 20.7, 15.8, 14.6 | 19.2, 17.3, 18.2 |
| First result p99, ms | 9.4, 5.1, 4.3 | 10.4, 6.8, 6.2 |
