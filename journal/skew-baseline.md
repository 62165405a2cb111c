# The benchmark's variants, and `76a3214` under them

## Problem

The default workload has no large key and no tenant that misbehaves, so it could not show whether one tenant delays the
others. The variants had to keep the check of every answer, and leave the default workload as it is so that commits compare.

## Decisions

**The tenant is added, and has its own processes.** Shrinking the other teams to 80% would have made every comparison one between
two different workloads. With an added tenant, the run without the option is the exact undisturbed case. A shared worker thread
would have charged the generation of a 100,000-row commit to the other tenants' latency. With the same seed at scale 0.002, the
generators before and after this change report the same loaded bytes, views, commits, deliveries and result sizes.

**The model keeps the paged project sorted.** The default model sorts a board's issues for each commit, which is not possible for
200,000 issues and thousands of pages. It now has one B-tree per order, recomputes a page by a scan from its cursor, and does that
only if a changed issue falls between the cursor and the page's last key. The history of a page that opened after a large commit
replays only the issues of the next ten pages, and all of them if the page left that range. No alternative was measured.

**Searches need no text in the model.** It holds only hashes. Each title of the tenant ends in one of 1,000 terms that no other word
contains, so `ILIKE` on a term is an equality in the model.

**A giant team spans workers by projects and users,** with disjoint row ids. Replicating it, as `--hot-view-tabs` does, would have
made every worker send each large commit. The paged project cannot be divided, so it has at most 4,000 tabs. A run with two
such workers passed (`--scale 0.085 --history-scale 0 --tab-share 0.003 --commit-rate-factor 0.05`). Generating its commit of 100,000
rows stalled the team's own worker for 1.1 s in a development build.

## What failed

- `search-burst` replaced its 256 subscriptions on the same connection. The client sends `subscribe` before `unsubscribe`, so all
  were refused with `too_many_subscriptions`. An antagonist now opens a new connection for each action.
- `large-results` should make one engine frame exceed 128 MiB. Twenty first results of 50 rows of 200 kB did not. The guess was that
  they took separate turns, but ten rows of 1 MB did not either. One commit that changes all ten rows does: 200 MB in one frame.
  The link then closes once per such commit. A loop of closes was not reproduced.

## Figures of `76a3214`

The cluster is a release build, started with `--binary`. The generator is a development build at optimization level 1. Each row is
one run of 20 s on a 32-vCPU machine that **other work loaded heavily**, with up to four of these runs at once; the load average at
the start is listed. The two undisturbed runs show the noise. Use the figures for their order of magnitude only. No run had a wrong result.

Latencies are the other tenants', from a commit's arrival to its delivery.

```sh
livejoin bench --binary RELEASED --duration 20 --drain-timeout 30 --scale 0.01 --history-scale 0.1 --antagonist NAME
```

| Antagonist | Load | p99 | Slowest | Slowest first result | Missing deliveries | Engines, MiB |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| None, first run | 83 | 46 ms | 84 ms | 49 ms | 0 | 439 |
| None, last run | 46 | 41 ms | 56 ms | 39 ms | 0 | 447 |
| `many-pages` | 73 | 680 ms | 807 ms | 12.6 s | 0 | 1,020 |
| `slow-search` | 83 | 1.5 s | 5.0 s | 4.8 s | 0 | 3,527 |
| `long-pattern` | 72 | 10.9 s | 16.5 s | 16.3 s | 3,833 | 292 |
| `search-burst` | 72 | 885 ms | 1.0 s | 15.7 s | 0 | 493 |
| `search-writes` | 53 | 557 ms | 31.1 s | 38.8 s | 0 | 499 |
| `reconnect` | 71 | 819 ms | 2.5 s | 3.4 s | 0 | 1,051 |
| `stalled-reader` | 53 | 8.1 s | 11.4 s | 11.7 s | 0 | 510 |
| `large-results` | 47 | 1.7 s | 8.1 s | 9.0 s | 0 | 1,311 |
| `connection-flood` | 87 | 40 ms | 72 ms | 123 ms | 0 | 449 |
| `large-transaction` | 64 | 14 ms | 33 ms | 17 ms | 0 | 438 |

- `long-pattern` blocked the engines beyond the end of the run, and its own search was never answered.
- The gateways' memory under `stalled-reader` is unknown for this run, since 26 scrapes failed. An earlier run sampled 2.1 GiB.
- `connection-flood` needed 25 s to fill its gateway, and 1,986 of its connections then got 503. The other tenants open only two
  connections per second at this scale, and none was refused.
- `large-transaction` was refused with 413, so it delayed nobody.

```sh
livejoin bench --binary RELEASED --duration 20 --drain-timeout 30 --scale 0.004 OPTION
```

| Option | Load | Rows | p99 | Slowest | First result p99 | Engines, MiB |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| None | 80 | 0.69M | 23 ms | 38 ms | 13 ms | 519 |
| `--giant-team` | 83 | 0.85M | 283 ms | 782 ms | 733 ms | 806 |
| `--history-scale 10` | 70 | 5.42M | 28 ms | 55 ms | 13 ms | 3,035 |

The giant team's own slowest delivery took 2.9 s. It has only about 40,000 issues at this scale, and so its large commit has no more
rows. At scale 0.01 the service did not keep up: the other tenants' slowest delivery took 39 s, the team's 57 s, and 127 of its
subscriptions were still not current 40 s after the window. The team's generator lagged by up to 0.9 s at p99 in that run.
