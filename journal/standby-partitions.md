# Standby partitions, stable routes and one load level

**Problem.** [Deferring the plans](deferred-standbys.md) of standbys was not enough. They saturated engines that kept up without them ([U47](bugs/U47-standbys-saturate-engines.md)),
an overload outlasted its cause ([TIME10](bugs/TIME10-overload-outlasts-its-cause.md)), and views followed every pause of a host ([TIME9](bugs/TIME9-views-move-on-busy-hosts.md)).

## The limit

With its standbys refused, the engines of the peak need 0.78 to 0.81 of their cores. So free standbys would give no more than that, and the real gain has to be that they
take only spare time. An engine that had only standbys used 12.5% of a core, against 23% for serving the same views (shared machine). Its profile was flat: 29% plans, of
first results and of updates, 7% reads, 6% indexing, 4% dropping views, and the rest mostly the log and polls.

## Design

| Rule | Why |
| --- | --- |
| A partition without a served view only queues its records, rewinds included. So does an input that a standby activates | They were indexed at the priority of served views |
| Standbys get what the served changes of a poll leave of 256 changes, and nothing while the engine is behind | With a fixed slice per poll, a poll takes `slice / (1 - load)`, since it must process all that arrived during the previous one |
| A partition's frontiers advance only once all its due records are applied | Its plans then apply them as one |
| After 10 s without time, a partition loses its standbys and becomes passive at once | Until then a late standby is still better than none |
| A partition's promotions are admitted together | The first makes the engine catch up for all of them |
| One ordered `LoadLevel` replaces six flags. Queued inputs count as overdue work, and standbys do not | An engine that was 2 s behind on promoted partitions reported no load, so its views stayed |
| An engine with overdue standbys reports itself as busy, without a higher level | It took the views of an engine that only lagged, and then both fell behind |
| Standbys are opened one after the other, those of returning views first | In turns, all finished last, and their substitute got no relief until then |

**No report of current standbys** was built, although the plan had one. The paced promotion of one partition costs its lag times its own rate, which is milliseconds for a typical
one. Waiting for a report would block a drain for as long as the target has no spare time.

### Routes

A route leaves a working replica only for a first choice that is as healthy and *stable*, or if its replica is busy or draining. An engine is unstable for 30 s after a failure that ended
within 1 s, or that followed another one. A failure detector with an adaptive timeout would move nothing, but would detect the next freeze 0.4 s later, beyond 1 s. It was not built.

## Measurements

Three alternating runs on a 32-core machine, with several scenarios at once on disjoint cores, optimized builds without LTO, and `--history-scale 0`. The start is `4ba3ab9b`. The new build is
`69a605c6`, which has other changes too, so only the rows with a [switch](../experiments/standby-switches.patch) show one change by itself. No result was wrong.

| Scenario | Compared with | That | New |
| --- | --- | --- | --- |
| `--scale 0.04 --engines 2`: engine cores | `NO_DEFERRAL` | 0.452, 0.415, 0.418 | 0.396, 0.440, 0.412: **no measurable gain** |
| The same | `NO_STANDBYS` | 0.333, 0.335, 0.334 | |
| `--scale 0.04 --engines 3`, with a SIGSTOP of 0.5 s every 3 s for 22 s: moved views | `NO_STABILITY` | 196,000, 185,000, 189,000 | 15,100, 14,200, 14,400 |
| The same: delivery p99 | `NO_STABILITY` | 303, 305, 322 ms | 13, 12, 12 ms |
| `--scale 0.04 --engines 3 --fault 2s:pause:engine:6s`: slowest delivery | The start | 442, 454, 417 ms | 456, 493, 436 ms |
| `--scale 0.05 --engines 2 --commit-rate-factor 6 --fault 4s:pause:engine:3s`, both engines on one core: slowest delivery | The start | 3.96, 7.44, 1.65 s | 1.59, 1.06, 0.89 s |
| The same: tabs of the other engine | The start | 0.76, 6.70, 0.97 s | 1.17, 0.78, 0.47 s |
| TIME10's faults within 26 s, `--schema normalized --scale 0.14 --warmup 8`: current again | The start | No report within 105 s, three times | No report, 16.4 s, 14.6 s |

The standby share was at least 0.996 before each pause, and 0.28 in the last row. In one new run of the busy engines, the primary missed 7% of its commit rate. Moving by partition and the
shared window of the log's feed have only tests, and no measurement of their own.

### The highest commit rate

The comparison with `0a24ba4` on that machine did not run, because of a wrong option. These are single runs on a shared machine, of `--scale 0.02 --engines 2` with surges up to a
commit rate factor of 9. Both engines shared one core with busy loops. Each figure is the slowest delivery.

| Share of a core per engine | `0a24ba4` | `69a605c6` | The same with `NO_DEFERRAL` | `72c6e114` | The same, and busy with overdue standbys |
| --- | --- | --- | --- | --- | --- |
| 17%, factor 7.5 | 0.35 s | 0.94 s | 4.4 s | 0.19 s | |
| 17%, factor 9 | 0.17 s | 4.7 s | 5.8 s | 0.75 s | |
| 12.5%, factor 7.5 | 0.24 s | | | 0.85 s | 0.91 s |
| 12.5%, factor 9 | 0.61 s | | | 16 s | 6.7 s |

So **two engines still hold less than `0a24ba4`.** In the last run one lost time with its standbys stopped, so its other work costs more than it did. That was not profiled.


## Wrong guesses

- **Indexing was thought to be the cost of standbys.** It is 6% of an engine that has only standbys, and batching it saves nothing measurable. It matters only near saturation.
- **A budget in bytes** gave standbys many times their share where rows are small. It counts changes now.
- **The changes that a passive input has kept** trailed like new ones at first, so a standby took up to 2 s to open.
- **A hold-down after every second failure** kept views away from a restarted engine that lagged once while it caught up.
- **Overdue standbys were no signal at all** at first, since they had slowed the return of views. But they are the earliest sign that an engine has no spare time.
- **TIME10 was attributed to moves.** The longest wait was for the index builds of its rewind.

## What stands in the way

- Standbys still cost a fifth of the engines' time. Under churn each view is opened twice, and no function stands out.
- A view without a standby is rebuilt when its engine fails ([C5](bugs/C5-takeover-delays-healthy-engines.md)). Without a tenant column, standbys open so slowly in idle time that most were missing in TIME10.
- A partition that gateways of several zones read is served on both replicas, and is never deferred. Neither is a table that a query reads whole.
- A promotion is refused if its standby has combined records across that version, which is common once the serving engine lags by over 1 s. The resume then evaluates a past result.
- The gauge of standbys counts those that are up to 10 s behind.
