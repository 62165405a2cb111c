# Full size, after the round's fixes

## Questions

Written before any machine was started. One machine holds 22% of the rows and has no spare core at the peak, so it cannot answer them.
The cluster is the smallest that holds the peak without one of its three zones: [65 machines with 216 cores](separate-machines.md#size).

**A. Does this build keep its limits with all rows, and is every result right at the end?** The steps are those of [the release's run](full-size.md), then a deploy that reads a further column of 40M rows,
the loss of the zone with the log's leader and the active primary, and a restart of every node. The deploy and the zone last ran at full size on `1341d35`, and missed their limits.
No run with a restart of every node has reached its final comparison.

**B. Can `540a432` be upgraded to this build under the peak load, as the guide prescribes, within 30 minutes and with no delivery over 2 s?** No upgrade at full size has been finished or finalized,
and none was between two real releases.

## Answers

**No result was wrong in either run, and both ended with their final comparison.** The deploy, the lost zone and the upgrade now keep their delivery limits.
**Opening tabs, a restart of all engines, a cold start and the upgrade's duration miss their targets.** All but the cold start are bound by the engines' time per view.

| Run | Build | Verified results | Wrong; lost commits; missing deliveries; unnecessary resets | Not comparable |
| --- | --- | ---: | --- | --- |
| A | `2514a992` | 1,377,832,919 | 0; 0; 0; 0 | 11,827, in the seconds of the two rewinds |
| B | `540a432`, then `2514a992` | 3,212,100,145 | 0; 0; 0; 0 | 0 |

Later commits have not run at full size. They include changes of deploys, of the return of tabs to their gateway, and of the writer's takeover.

## Method

One run each, with release builds and default settings, on the same 65 machines. Those were held for 70 minutes, or 252 core-hours. Counters were sampled every second, and metrics every 2 s.
The generator and the scripts were those of `4ea3c34a`: it waits 600 s for a primary, and `operate_machine.py` upgrades one node at a time. [The manual](../docs/benchmarks/machines.md) has the layout and the other commands.

```sh
--scale 1 --seed 9301 --duration 2000 --warmup 40 --drain-timeout 120 --fault 0s:external --fault 100s:surge:commits:2:30s --fault 160s:rewind:2s \
  --fault 200s:surge:churn:10:30s --fault 280s:withhold:comments:2%:40s --fault 350s:failover:2s --fault 410s:surge:commits:3:15s \
  --fault 480s:external --fault 550s:external --fault 680s:external
```

| Time in A | Step |
| ---: | --- |
| 480 s; 550 s | SIGKILL to one engine machine; to all engines |
| 680 s | `livejoin deploy` adds a query of `issues.description` |
| 761 s; 775 s | SIGTERM to the log's leader, until a log server in the active primary's zone leads. The slowest delivery took 0.37 s |
| 802 to 892 s | That zone's 15 machines are cut off from all others, and from the generators |
| 1,033 s | SIGKILL to every node. The window ends at 1,039 s, so **this recovery ran without load,** apart from 6 s of queued commits |

**The host took less than in the earlier runs:** 1 to 3% of the median machine of a role, and 9% of the primaries' in A. It took about half of single machines for minutes.
The earlier runs lost 9 to 20%, so not every gain below is the code's.

## The table

Shares are of the machines of the limiting role, over the whole phase. Time on disk was at most 3%. Half and 90% count served views, unless the row names something else.

| Phase | Took | Limit, and how it is counted | Half; 90%; last | Computing; kernel; host; idle | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| Bulk load | 187 s | 176 s: the primary sends 58 GB through a tunnel of 330 MB/s | Not analyzed | Primaries: 33; 21; 1; 45% | All wait for the primary's link |
| Opening 2M subscriptions | **22 s** | 4.3 s: 2.07M views and standbys at 50 µs, on 24 event loops | 10; 18; 22 s. 99% of the standbys: 63 s | Engines: 37; 36; 9; 16% | No long tail. Event loops ran 74% of the time, and waited 18% for a core |
| Steady state, per delivery | p50 6.8 ms, p99 98 ms; 10.3 engine and 6.4 gateway cores | One round trip of 2 to 5 ms; 1.1 and 2.9 cores | Medians of each second's figures | Engines: 18; 16; 8; 57% | Probably the host, which took half of the log leader's, an engine's and a gateway's machine. From 325 s on, p99 was 28 to 57 ms |
| All engines restart | **23 s** | 3.3 s: 1 s, and 1.07M served views | 11; 19; 23 s. 99% of the standbys: 69 s | Engines: 41; 36; 2; 17% | No long tail. Event loops ran 76% and waited 20%, at 60,000 views per second in all. No input was loaded |
| A further column | 60 s | 8 s: 24 GB through the tunnels of nine log servers | Engines: 47; 54; 60 s | Engines: 44; 29; 4; 23% | Probably more work: the last two share a machine, with 1,758 inputs against a mean of 1,667 |
| A zone is cut off | 6.0 s | About 5 s: a tab's heartbeat interval | Disconnected tabs: about 4; 6; 6 s | Gateways: 20; 30; 7; 43% | They wait for their own heartbeat timeout |
| Every node restarts | **107 s** until a primary is active | The same, if it must receive 35 GB through one tunnel | Tabs had their results in 14; 20; 28 s | Primaries: 29; 26; 1; 44% | All wait for the primary's link ([K7](bugs/K7-cold-start.md)). Its event loop ran 83% of the time |
| The upgrade (B) | **2,175 s** | About 930 s, one node at a time: 2 s per log server, 107 s per primary, 12 s per gateway for its drain, and 8 s per engine | Nodes: 686; 1,856; 2,175 s | Engines, during their part: 25; 23; 3; 49% | They wait for their turn. A restarted engine's event loop runs 90% of the time, for about 45 s, to open 90,000 views and standbys |

## Beside the targets

Each figure is the slowest of its kind, from a commit's or a subscription's arrival. [The manual](../docs/benchmarks/machines.md) has every step's commits and standby share too.

| Figure | Required | [`540a432`](full-size.md) | [`13b1adcf`](full-size-after-speed.md) | `2514a992` | Its first result |
| --- | --- | ---: | ---: | ---: | ---: |
| Engine CPU time per opened view or standby | 170 µs | 500 µs; 403 µs in B | 359 µs | **358 µs** | |
| Opening 2M subscriptions | 12 s | 34 s; 27 s in B | 31 s | **22 s** | |
| No fault | 2 s | 6.9 s | 2.3 s | 1.8 s | 2.4 s |
| Twice the commits | 2 s | 0.8 s | | 0.54 s | 0.44 s |
| A rewind of 2 s | 2 s | 7.2 s | 0.93 s | 0.27 s | 0.51 s |
| Ten times the churn | 2 s; first results 10 s | 3.2 s; 19 s | 0.57 s; 6.5 s | 0.56 s | 3.8 s |
| A withheld table: current after its end | 10 s | 3 s | | 1.2 s | Within 1 s of its end |
| A failover that loses 2 s | 2 s | 4.4 s | | 0.31 s | 0.44 s |
| Three times the commits | Report it; the goal is 2 s | 3.2 s | 0.58 s | 3.2 s | 0.84 s |
| One machine's two engines crash | 2 s | 1.5 s | 0.41 s | 0.41 s | 0.57 s |
| All engines restart | 10 s | 54 s | 27 s | **23 s** | **23 s** |
| A deploy reads a further column | 2 s | 25 s † | | 0.55 s | 0.60 s |
| A zone is cut off | 10 s; new tabs 10 s | 11.7 s; 33 s † | | 6.0 s | 7.1 s |
| It returns | 2 s | 2.1 s; 19 s † | | 0.62 s | 5.1 s |
| Every node restarts: until a primary is active | 60 s | 121 s | | **107 s** | 28 s |
| Every node is upgraded | 2 s | 2.8 s † | | 1.0 s | 1.3 s |
| Its duration | 30 minutes | Unfinished † | | **36 minutes** | |

† [`1341d35`](separate-machines.md#a-the-figures), shortly before the release.

**The fairest comparison of opening is that of B,** where the release ran on the same machines under the same generator: 27 s and 403 µs. The present build takes 0.81 and 0.89 times that,
and lost more to the host: 9% of the engines' machines against 2%. It read 33 GB from its stores, or 20 kB per view.

## Memory and disks

| Time in A | Engines' memory | Engines' rows on disk | Log's data files | A primary's memory |
| --- | ---: | ---: | ---: | ---: |
| 0 s | 44 GiB | 81 GB | 61 GB | 22.9 GiB |
| 240 s | 53 GiB | 101 GB | 77 GB | 23.9 GiB |
| 540 s | 56 GiB | 114 GB | 102 GB | 24.5 GiB |
| 660 s, after the engines' restart | 50 GiB | 114 GB | 112 GB | 24.6 GiB |
| 780 s, after the deploy | 67 GiB | 122 GB | 117 GB | 24.7 GiB |
| 1,020 s, after the zone's return | 79 GiB | 132 GB, after a peak of 156 | 117 GB | 25.0 GiB |

The engines' disks stopped growing after 7 minutes, and the log's after about 15. The largest engine had 3.7 GiB of its 7.3. The deploy's 17 GiB are resident memory: the samples do not show how much of it is allocated.
In B's 39 minutes, the engines stayed at 57 to 58 GiB from minute 15 on, and the log at about 120 GB. The engines' disks grew from 105 to 128 GB during their upgrade.
A primary still grew by about 0.04 GiB per minute at the end. That is not diagnosed.

## Observations

None of these broke a promise in these runs.

| Observation | Cause |
| --- | --- |
| Commits waited 2.5 s when the zone was cut off, against 1.7 s with `1341d35` | [T3302](bugs/T3302-takeover-waits-for-a-retry.md), fixed since. The limit under a fault is 10 s |
| At three times the commits, acknowledgements waited up to 3.2 s, and deliveries 0.45 s after them | The active primary committed about 160,000 per second of 180,000, with its event loop 81% busy. `13b1adcf` held the rate on other machines. Whether the code or the processor differs was not separated |
| The returning zone's engines loaded all their inputs again, for 75 s, although their disks held the rows. Its primary was still loading after 140 s | The log keeps [about 50 s of records](../docs/internals/log.md#lagging-readers) at the peak. A restarted engine would have adopted its bases. If both replicas of a partition were cut off for that long, its tabs would wait for such a load, beyond 10 s. That was not run |
| Without the zone, the standby share stayed at 0.34 for 40 s | The remaining engines first loaded 19,000 inputs |
| One engine's upgrade took 139 s, of which its drain took 78 s | Its predecessor, on a slowed machine, became ready by the timeout of 60 s, with a share of 0.96. The drain then kept the views that had no standby |
| Engines loaded 6,780 inputs during the upgrade | Engines of `540a432` still load a draining engine's partitions. None did after its own upgrade |
| For about a second after the start of a gateway, `status` called results stale, as a critical problem with 0 connections | Not diagnosed. It delayed the next restart by that long |
| In 11 samples during the engines' upgrade, a gateway had one or two stale connections, although no delivery took over 1.0 s | Not diagnosed. The gauge includes suspended subscriptions |
| 206 tabs were disconnected in B, and 39 in A outside the zone's loss and the cold start | In B, the host took 60 to 70% of a gateway's and a generator's machine in those seconds. Those of A were not examined |

## What stands in the way

**The engines' time per view** has not changed since [the last run](full-size-after-speed.md#what-stands-in-the-way), which lists its parts. That run blamed slower machines for a part of its 27 s.
This restart lost only 2% to the host and still took 23 s, so the rest is the code's. At 170 µs per view, the upgrade would take an estimated 25 minutes.
