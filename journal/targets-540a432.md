# The targets and the unfinished work of `540a432`

"Released" is `0a24ba4`. "Idle" is an idle 32-core machine and a release build. "Shared" is a machine under other load, mostly with a development build and one run;
such a figure shows no gain. No run had a wrong result. The numbered commands are at the end.

## Measured

| Target | Required | Released | Now | Verdict | Command, machine | Commit |
| --- | --- | --- | --- | --- | --- | --- |
| One of 16 engines freezes | 1 s | 2.5 to 3.7 s | 823 ms | Met in one run | 1 with `--duration 40`, idle | `9129bf6` |
| One of 3 freezes | 1 s | 8.2 s | 766 ms, with a share of 1.00. `f1004af` had 545, 582, 709 ms | Met | 2, idle, one run | `5eb4787` |
| The same, normalized | 1 s | 6.1 s | 950, 598 ms; the standby share was 0.2 to 0.4 at first, and 1.0 at the fault | **Missed** by the share | [3, shortened](deferred-standbys.md#measurements), overloaded | `c2a5929` |
| A busy engine pauses | 2 s | 38 s | 2.5 s, and 0.47 s for the other engine's tabs, with a share of 0.41. On an overloaded machine 25 and 30 s, against the release's 20 to 21 | **Missed** | 4 with `--duration 35`, idle, one run | `9129bf6`; `c2a5929` |
| All engines restart | 12 s | 23 s | 27, 32 s, against 25, 37, 21 | **Missed** | 5, shortened, overloaded | `c2a5929` |
| A zone freezes: tabs; commits | 10 s; 2 s | 31 s; 5.2 s | 7.6, 6.5, 8.2 s; 1.0 to 1.1 s. A zone that is cut off at the peak: 11.7 s; 1.7 s | Met; **missed** at the peak | 6, idle*; separate machines | `67f678b`; `1341d35` |
| An engine machine is cut off | 2 s | 18 s | 0.83 s | Met | [Separate machines](separate-machines.md#a-the-figures), one run | `1341d35` |
| Current after a surge of commits | 20 s | Collapses | 11.6 s, with a share of 0.66. That the surge is twice the capacity is an estimate | Met in one run, but for the share | `commit-surge`, idle* | `9129bf6` |
| Of churn | 20 s | | 6.2 s | Only at scale 0.02; not repeated | [Admission](admission.md), shared | Before `9eaffe3` |
| Every node restarts in turn | 2 s | 3.9 s | 381, 635, 901 ms | Met | `rolling-restart`, idle* | `67f678b` |
| Every node is replaced by another build | 2 s | An outage | 2.5 s at scale 0.1, mostly a commit's wait, beside two bulk loads. At the peak 2.8 s, and only 9 of 12 engine machines in 15 minutes | **Missed** | `upgrade`, idle*, one run; separate machines | `9129bf6`; `1341d35` |
| A deploy reads a further column | 2 s | 6.2 s | 25 s for 40M rows at the peak; 10M rows were not run | **Missed** | [Separate machines](separate-machines.md#a-the-figures), one run | `1341d35` |
| Commits/s on 10M rows: boards; normalized | 60,000; 50,000 | 41,000; 16,000 | 26,300, where the release had 16,400; 17,100 on 5.7M rows | **Missed** | [Separate machines](../docs/benchmarks/machines.md), one run | `02de1ea` |
| `drain_ratio` | 0.6 | 1.04, 1.04, 1.13 | 0.47, 0.29, 0.49 | Met | 8, idle | `5293dd5` |
| `copy_ratio` | 4 | 10.4, 11.1, 10.4 | 2.5, 2.3, 2.7 | Met | 8, idle | `5293dd5` |
| `update_delay_ratio` | 1.5 | 5.9 | 0.70, 0.24, 0.18 | Met | 8, idle | `5293dd5` |
| Current after PostgreSQL's failover | 10 s | A copy | 0.5 s, after a failover of 0.4 s | Only at scale 0.02 | `--upstream postgres --fault 5s:failover:0s`, shared | After `5293dd5` |
| Cores of the catalog checks | 0.1 | 0.3 | 0.087, by fewer checks, for about 6 ms of latency | Met | [The budget](catalog-check-budget.md), shared, three pairs | `cde8750` |
| The benchmark on PostgreSQL | Scale 0.3 | | Passes, with a delivery p99 of 161 ms. The normalized schema's load exceeded the run's timeout | Met in one run, for boards | `postgres`, idle | `5293dd5` |
| Delivery p99 | 0.4x | 34, 37, 1,991 ms | 46, 53, 100 ms: 1.4x in the first two pairs. The host was contended in the third | **Missed** | 7, idle | `9129bf6` |
| Arrival to delivery p99; first result p99 | 0.5x | 72, 83, 2,425; 62, 64, 3,375 ms | 86, 103, 143; 80, 98, 157 ms | **Missed** | 7, idle | `9129bf6` |
| `service_cores` | 0.8x | 14.2, 14.2, 11.6 | 15.0, 14.7, 14.4 | **Missed** | 7, idle | `9129bf6` |
| `service_memory_bytes` | 0.8x | 30.7, 30.2, 30.9 GiB | 31.0, 30.9, 30.7 GiB | **Missed** | 7, idle | `9129bf6` |
| `message_bytes_per_s` | 0.33x | 156, 154, 128 MB/s | 47.9, 47.3, 47.2 MB/s: 0.31x | Met | 7, idle | `9129bf6` |
| `open_tabs_s` | 0.5x | 41, 44, 38 s | 42, 48, 60 s | **Missed** | 7, idle | `9129bf6` |
| `cross_zone_bytes_per_s` | Report it | | 133 MB/s at the peak | | [Separate machines](separate-machines.md#a-the-figures), one run | `1341d35` |
| Cores of 64 engines and 64 gateways | 0.6x | 10.1, 10.2, 9.7 | 9.3, 9.4, 9.4: 0.92x | **Missed** | `quarter-64-nodes`, idle* | `9129bf6` |
| The scale that is held | 2 | 1 | 1. Scale 2 was not run, since scale 1 keeps the machine 87% busy | Not shown | 7, idle | `9129bf6` |
| Normalized schema: engine cores; disk | 1.8x | 3.2x; 3.7x | 1.7 to 3x; 2x. A run of `9129bf6` exceeded its timeout of 100 s | **Missed** | 7 with `--schema normalized`, shared | `a79b1e2` |
| `--history-scale 10` | 1.2x; 2x | 1.9x; 1.5x | 3.5x (1.25 and 4.32 GiB; the release had 1.91 and 3.67); 0.95x | Memory **missed, and worse**; first result met | `history-1` and `history-10`, shared, release builds, one run each | `5eb4787` |
| The giant team | 1 s | 2.4 s | 1.61 s against 1.57 s, one run each, with a share of 0.83. `67f678b` had 2.5 to 2.7 s against 1.2 and 1.7 s | **Missed** | `giant-team`, overloaded | `c2a5929` |
| One engine's disk for `corpus/bugs` | 3x | 10x on a similar application | 5.1x | **Missed** | [These rows](../experiments/bug-tracker-rows.sql) and `livejoin up --engines=1`, shared | `c22d10d` |
| A first page under a declared filter | 3x | 260 to 480x | 1.4 to 100x; 4.5x for a label on 20 issues | **Missed** | [`measure_declared_filters.py`](declared-filters.md), shared | `aed2a90` |
| A search without a match | 3x | A scan | Still a scan: 131 ms | **Missed** | The same | `aed2a90` |
| The corpus | 50 accepted | 38 | 50, of which 7 read all partitions of a table | Met | `check_corpus.py` | `b718bee` |
| The corpus on a running cluster | Equal to PostgreSQL | | No difference in 48,000 comparisons, with a tie-breaker added to two queries | Met | [`compare_with_postgres.py`](corpus-comparison.md) | `67f678b` |
| A membership policy against a guard: cores; memory | 1.25x | Refused | 1.10 to 1.20x; 1.19 to 1.31x. The engines alone take 1.4 to 1.5x | Only at scale 0.025, and probably missed at the peak | [Two patches](policy-cost.md), shared | `67f678b` |

A command's name is a scenario of `scripts/measure_targets.py`. "Idle*" ran beside one or two other scenarios, on disjoint cores. "Overloaded" is that too, with [runs that missed their rates](deferred-standbys.md#measurements).

```sh
livejoin bench --scale 1 --history-scale 0 --duration 50 --fault 10s:pause:engine:25s                                        # 1
livejoin bench --scale 0.2 --history-scale 0.1 --warmup 18 --engines 3 --duration 26 --fault 7s:pause:engine:18s             # 2
livejoin bench --scale 0.1 --history-scale 0.1 --engines 3 --schema normalized --duration 38 --fault 22s:pause:engine:15s    # 3
livejoin bench --scale 0.1 --history-scale 0 --engines 2 --commit-rate-factor 6 --duration 60 --fault 12s:pause:engine:3s    # 4
livejoin bench --scale 0.2 --history-scale 0 --engines 3 --duration 70 --fault 3s:reconnect \
  --fault 3s:kill:engine-0 --fault 3s:kill:engine-1 --fault 3s:kill:engine-2                                                 # 5
livejoin bench --scale 0.2 --history-scale 0.1 --zones 3 --engines 6 --gateways 9 --duration 50 --fault 10s:pause:zone:30s   # 6
livejoin bench --scale 1 --history-scale 0 --duration 20                                                                     # 7
measure_postgres_path.py --binary FILE                                                                                       # 8
```

## Unfinished

First: the [tail at the peak](peak-tail.md), and [saturated engines](deferred-standbys.md). Standbys take CPU time that the release did not need.

### Exact

Every listed row is fixed. [The check of the release](promise-check.md#the-final-runs) ran on a development build of `1b670966`, with the changes of the table below:

| Check | Result |
| --- | --- |
| `wrong_answers.py`, `cases/run` and `released_data.py`, unchanged | All pass: 29 cases, 53 cases, and both releases |
| `deployment_cases.py`, unchanged | 26 of 28. D4 is open, and PostgreSQL 18.6 cannot upgrade 15.20 |
| `run.py` | 120 of 120 hold |
| `random_history.py --duration 120`, seeds 9411 to 9413 | Hold, with 458,659 compared results |
| Records under faults, with both upstreams and protocols, upgrades and row level security | No wrong result. One run failed: with engines of 64 MiB, two tabs did not catch up |

`livejoin bench --scale 0.25 --history-scale 0` passes at `5eb4787`.

What remains:

- [X11](bugs/X11-failed-tenant-condition.md) is unchanged, and now counts as a limit: PostgreSQL fails those queries too.
- No independent test has covered [N170](bugs/N170-unreported-rollback.md)'s rolled-back mutation ids, D1, D9, E4, E5, E8, `with :ids`, optional claims, the benchmark's options, `--allow-plaintext` or secret files.
- Narrow limits that only the journal or the reference states: an overload that is dropped between two catalog checks; rows that the unreleased `93fa5af`
  stored wrongly; an error of an aggregate over all tenants, which can quote any argument; non-ASCII mutation ids in a database that is not UTF-8.
- The lead of a replaced record below [A16](bugs/A16-restored-disks.md)'s gap has an argument and a line in the fault model, but no test.
- The tests of N322 and N802 were seen to fail only with planted defects.
- The tests of N920 and K1 are weaker than their expected failures: 300 ms instead of 800 ms each way, and 51 s instead of 9 s. Neither bug is fixed, and
  [N920](bugs/N920-round-trip-of-the-primary-counts-as-lag.md) starts at about 0.4 s of one-way delay instead of 0.7 s.
- Not measured: mutation ids at the peak's rate, and probes with 128 engines and gateways.

The outside scripts need these changes, because interfaces have changed:

| Script | Change |
| --- | --- |
| `run.py` | Set `LIVEJOIN_ZONE=zone-0`. A gateway prefers the engines of its zone, so H15's added engine served no query |
| `operations_support.py` | Set `LIVEJOIN_CREATE_LOG`, which it removes from the environment |
| `clients_support.py`, `failover_reverts_deploy.py`, `slow_compilation_loses_lease.py`, `history_check/application.py` | Allow breaking deploys |
| `outdated_primary_removes_guard.py`, `source_takeover_removes_guard.py` | Deploy the guard with `livejoin deploy --allow-breaking` |
| `history_check/faults.py` | Send an `Idempotency-Key` with each failover that has a lag. Without it the run passes with most failovers refused |
| `history_check/check.py` | Compare a timeline with the forks, not with their count or with `fork[0] - 1` |
| `gateway_returns_to_lost_log.py` | Restart the gateway with the new `--log-servers` |
| `hidden_catalog_change_gives_wrong_rows.py` | Expect the rows of `public.items` while it is shadowed |
| The five that use `?lsn=` | Use a mutation id. Two are then weaker: `sync_skips_write_on_promoted_standby.py` accepts an unknown outcome, and `sync_confirms_lost_commit_with_failover_slot.py` ends before its failover |

The adapted history has one small loss of coverage: no deploy lacks `allow_breaking`.

### Failover

- Step 2: the second variant is not built. Inputs that only standbys read are still indexed at once, which probably is why command 4 falls behind before its fault.
  Shedding has an end-to-end test for memory, and none for time. C5 stays open for views without a standby. Seeds 0 to 19,999 of the simulation pass at `5eb4787`. Most rows have one run, not three seeds.
- Step 3: at a full memory budget a tab can stay `stale` for minutes; [that find](promise-check.md#the-final-runs) has no test or confirmed cause. Old tokens and many views for each user were not run under load. Recovery from a restart of all engines is bound by building views.
- Step 4: N151 and N471 are open.
- Step 5: a new tab loses 5 s for each frozen gateway that it tries. The zones of a log shard's replicas are reported, not chosen. N200 and N831 are open.
- `scripts/find-planted-bugs` was not run as a whole. Only 2 of 300 seeds detect `vote-with-lost-disk`.

### Upgrade

- Of step 4, `status` shows the remaining work, and N780 is fixed. There is no refusal without room. O1, N522 and N761 are open.
- A restarted engine is ready before it has its partitions and standbys, and a drain makes third engines load all partitions of the drained one. The simulation's tabs follow no routes.
- Row keys follow the plan, which the cluster version pins, so an added parameter changes them. Fingerprints have 64 bits.
- The golden files omit Raft's messages and the writers' system rows.
- A deploy request without `allow_breaking` is refused only while a view of the query is open, and `livejoin up` deploys a breaking edit. Two accepted kinds of deploy end
  subscriptions: a negative default of a `LIMIT`, and a new optional claim that tokens carry with another type.
- HAProxy ran without TLS, and a Kubernetes control plane accepted the spread and the budgets. No container has run.

### PostgreSQL

- Step 2: there is no routing table, and the commit stage limits the normalized schema. Over a network the walsender sends one packet per message, and is the limit for boards.
  The source's memory at 50M rows rose from 491 to 973 MiB. The fix of the receive buffer on links other than loopback has no test.
- Step 3: bounded WAL retention was not run at the peak's rate.
- Step 4: large transactions can still accumulate in a backlog with few other commits.
- Step 6: D4 is open, and D2 can hit a restore that takes over 5 s.
- The benchmark at scale 0.3 was not finished with the normalized schema. Its failover and killed source ran only at scale 0.02.

### Speed

The profiles are flat, and half of a gateway's time is `send`. Not built: wide values stored once, a cheaper normalized schema, and flat growth.
`experiments/no-large-pages.patch` saves about 4% of the memory, and is not merged. The changes of [the tail](peak-tail.md) were not timed one by one.

### Queries

- Step 1: a shape is planned on the engine's event loop, so [endless shapes](declared-filters.md) delay another tenant by about 0.1 s. Several order fields use no index.
- Step 2: a policy's truth value is no part of a view's key. The operators in a function's string body are not tested for overloads. The independent test did not try row keys or deploys.
- Step 3: tables without a primary key are refused.
- Step 4 is not built: no indexed search, and no `@@`.
- Step 5: `check` names them, but 7 corpus queries still read all partitions of a table, and 3 a whole key for one page.

### Apps

All steps are built. A model that had read only the docs built an application, and what stopped it is fixed.

- `livejoin bench` has no TLS. "Bytes sent" counts those to gateways. Prometheus has no series by tenant, and none for a query's memory or disk.
- `explain --analyze` gives only totals. The log of slow queries has no test. No real token of an identity provider was tried.
- The accounting takes about 0.7% of the engines' samples; there was no run without it.

### Release

In a fresh clone of `5eb4787`, the README's `demo` serves its page. CI runs its other command in a fresh clone, and takes 19 minutes on 20 cores. `scripts/test --quick` takes 11 s on 32.
`find-flaky-tests 6 3` passed on the 107 Rust tests that are new since `123c834`.

- Step 1: each figure is one run, of a commit shortly before the final one. The upgrade of the engines was stopped after 9 of 12 machines. Twice the peak was not run, since one machine did not show it.
  During the 35 minutes, memory grew from 60 to 92 GiB, of which the deploy explains 16.
- Step 2: the records ran with at most 40,000 subscriptions, and without partitions or deploys on PostgreSQL. A source's crash while it applies a large transaction resets that table's subscriptions.
- Step 3: only the peak and the 64 nodes have three pairs on the final engine code. `4f2c62b` was compared at scale 0.25, and Zero's figures are of `e651b66`.
- Step 4: the guide has 8,300 words, but the reference still has 36,500. Three known issues from the last runs, saturated engines, surges and the upgrade of engines, have no expected failure.

### Evidence that is missing

- **Alternating runs** back only the bytes, the 64 nodes, and PostgreSQL's drain and copy ratios, each for the whole build and not for one change. The fault figures and `update_delay_ratio`
  are mostly compared with the release's recorded figures.
- **No independent test was aimed at** trailing standbys, paced moves, reads from the page cache, prefaulted huge pages, spread heartbeats, N780's budget, V4 or V9. The final records
  ran on code that has them.
