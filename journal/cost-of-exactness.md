# What exactness costs at peak

**Question.** [Round-trip probes](round-trip-age.md), [errors as values](errors-as-values.md) and
[explicit states for fetches and views](explicit-states.md) all touch hot paths. Do they cost anything at the peak?

**Answer.** Together, nothing that three runs resolve: the medians of cores, memory and bytes are within 0.5% of the release's.
The changes were not measured separately, and commits after `c2df117` were not measured.

## The peak

`0a24ba4` and `c2df117` ran alternately on an idle 32-core machine (AMD EPYC, virtual, 128 GiB), as release builds, each with its own
generator. The rates are the full ones, with reduced history.

```sh
livejoin bench --scale 1 --history-scale 0 --duration 20
```

All six runs passed at 60,010 commits/s, without a wrong result, a missing delivery, a lost commit or a reset.

| Figure | `0a24ba4`, runs 1, 3, 5 | `c2df117`, runs 2, 4, 6 | Ratio of medians |
| --- | --- | --- | --- |
| Delivery p50, ms | 5.50, 4.54, 5.34 | 5.98, 5.70, 5.44 | 1.07 |
| Delivery p99, ms | 45.8, 25.2, 39.9 | 38.4, 34.6, 33.5 | 0.87 |
| Delivery maximum, ms | 164, 93, 229 | 127, 145, 148 | 0.89 |
| Arrival to delivery p99, ms | 101.4, 62.2, 101.4 | 81.9, 80.4, 84.5 | 0.81 |
| Acknowledgement p99, ms | 55.0, 33.0, 54.5 | 41.0, 44.3, 47.6 | 0.81 |
| First result p99, ms | 75.8, 45.6, 75.8 | 62.7, 58.4, 66.6 | 0.83 |
| `service_cores` | 14.45, 13.88, 14.06 | 14.01, 14.14, 14.10 | 1.00 |
| Engine cores | 5.43, 5.02, 5.02 | 5.00, 5.06, 5.01 | 1.00 |
| Gateway cores | 7.47, 7.47, 7.65 | 7.60, 7.69, 7.69 | 1.03 |
| `service_memory_bytes`, GiB | 29.99, 30.31, 30.32 | 30.25, 30.27, 30.19 | 1.00 |
| `open_tabs_s` | 42.2, 36.5, 46.4 | 34.0, 29.3, 42.5 | 0.81 |
| `message_bytes_per_s`, MB/s | 156.3, 158.4, 156.6 | 157.2, 157.5, 157.1 | 1.00 |

The lower tails and opening times are no evidence of a gain. The virtual CPUs waited for the host for 21 s in run 1 and 13 s in
run 5, and for at most 6.3 s in the others. Run 3, the release's only one with so little contention, has the lowest latencies of all six,
so a cost of about 1 ms at p50 and 10 ms at p99 is not excluded. The medians of delivery p50 and of gateway cores are slightly above the release's range.

## Baselines of `c2df117`

One run each on the same machine. None had a wrong result, a missing delivery, a lost commit or a reset.

```sh
livejoin bench --scale 0.25 --history-scale 0 --zones 3 --duration 15
livejoin bench --upstream postgres --scale 0.3 --history-scale 0 --duration 20
livejoin bench --scale 0.1 --history-scale 0 --duration 40 --fault 5s:upgrade:$PWD/target/release/livejoin
```

| Figure | Three zones | PostgreSQL | Upgrade to the same build |
| --- | --- | --- | --- |
| Outcome | passed | **failed** | passed |
| Commits/s | 15,002 | 17,541 | 5,994 |
| Delivery p50, p99, maximum, ms | 1.0, 4.6, 23 | 40, 132, 169 | 0.9, 18, 251 |
| Arrival to delivery, ms | 5.8, 26, 107 | 47, 7,897, 8,651 | 5.9, 473, 705 |
| Acknowledgement, ms | 3.9, 7.6, 94 | 2.6, 8,028, 8,651 | 3.9, 473, 684 |
| First result, ms | 2.1, 5.9, 90 | 2.5, 12, 61 | 2.5, 29, 266 |
| `service_cores` | 3.55 | 3.32 | 3.59 |
| `service_memory_bytes`, GiB | 8.84 | 9.19 | 5.72 |
| `open_tabs_s` | 9.4 | 9.6 | 4.6 |
| `message_bytes_per_s`, MB/s | 41.9 | 44.9 | 15.8 |

**Zones.** `cross_zone_bytes_per_s` is 46.8 MB/s, more than the tabs receive: 25.05 from log servers, 21.66 from engines and 0.1 from gateways.

**PostgreSQL.** Only 350,824 of 359,555 commits (97.6%) were acknowledged in time; 99% are required. The 8 s pass before PostgreSQL's
answer to `COMMIT`, after which no delivery took over 169 ms. PostgreSQL used 7.24 cores, the walsender 0.72 and the sources 1.63. The largest
slot lag was 141 MB. The cause is not established. A median of 2.6 ms and a generator lag p99 of 3 ms suggest a few saturated writer
connections; `--postgres-connections` and `--backlog` would test that.

**Upgrade.** Replacing 12 nodes took 69.6 s, with 9,900 disconnects. The window was too short: only the first 35 s had load
(`has_recovered_under_load` is false), so the maxima are lower bounds for a whole upgrade. Use `--duration 100`.
