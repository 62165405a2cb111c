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
