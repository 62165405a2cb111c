# The harder target on separate machines

## Questions

Both were written before any machine was started.

**A. Does the peak with all rows, in three zones, keep its limits through faults and an upgrade?** The steps are a silent engine machine (2 s), a
reconnect of all tabs, an upgrade of every node to another build (2 s), a deploy that reads a further column (2 s), and a lossy and then a lost zone (tabs 10 s, commits 2 s).
It also gives the bytes between zones and `standby_view_share`.

One 32-core machine cannot answer it. Its 125 GiB and its disk hold the full rates only with `--history-scale 0`, which is 22% of the rows, and the service and
the generator then take 27 of its cores. So a takeover has no spare core and no cold disk, and a zone has been frozen only at scale 0.2.

**B. What does the PostgreSQL path hold when the database has a machine of its own?** On one machine, PostgreSQL's backends, its walsender, the source, the log
and the generator share cores and one disk, so a rate there does not show which of them is the limit.

**Twice the peak gets no machines.** One machine has not shown that it should hold.

## Size

A machine of a cluster has at most 8 cores, 4 GiB per core and 24 GiB of disk. One thread in user space carries its traffic, so each gets a core for that.
The figures per role are from [the earlier runs](peak-load.md).

| Role | Need | Machines | Cores |
| --- | --- | --- | ---: |
| Log servers | 115 GiB of disk in the steady state. Six would be at 19 of 24 GiB, and three filled up after 4 minutes | 9 x 3 cores | 27 |
| Primaries | Each holds all 161M rows: 24 to 26 GiB | 2 x 8 cores | 16 |
| Engines | The release's 6.6 cores, doubled by standbys, at under 0.6 each so that two zones carry all: 24 engines. 90 GB of rows must fit 8 machines | 12 x 4 cores | 48 |
| Gateways | Two zones hold 400,000 tabs at 16,384 each, with room for a drain: 42. At most 29,000 tabs per machine then, since 40,000 collapsed its network in a reconnect | 21 x 3 cores | 63 |
| Generator | 40 workers, 12 cores, 20,000 tabs per machine, and a coordinator | 21 x 3 cores | 63 |
| **A** | About 45 minutes, of which the bulk load takes 4 to 9 | 65 | 217 |
| **B** | PostgreSQL; the service; at most one more for the generator. About 15 minutes | 2 or 3 x 8 cores | 24 |

A is one run, so the steps that may collapse come last. All steps were first rehearsed in network namespaces.

## What the generator lacked

| Gap | Change |
| --- | --- |
| The report came only at the end, so one lost worker lost every figure, and no step could wait for the one before it | `--series FILE` writes each second during the run |
| The window's length had to be chosen before a bulk load of unknown length | SIGUSR1 ends the window, and the final checks still run |
| A step without a scheduled time had no slowest delivery from the commit's arrival | Each second has its maxima, its standby share and its bytes between zones |

## A: the result

[The figures](#a-the-figures) are of one run, for which the machines were held for 43 minutes. Nothing collapsed, no node crashed, and no result was wrong. A silent engine machine
costs 0.83 s, where `3cc3b16` took 18 s on half as many engines. **The engines' upgrade, the deploy and the lost zone miss their limits.** The causes below come from metrics and logs; none was tested by a change.

| Observation | Cause | Next step |
| --- | --- | --- |
| An engine machine's upgrade takes 33 to 174 s, of which the restart is 1 to 6 s. Deliveries are slowest in the first seconds of a drain | Placement drops a draining engine at once. So all others load its partitions and build its views, although it returns with its disk. Their total rises from 15 to 25 cores, and up to all 24 are not ready meanwhile | A restart should promote the standbys and keep the placement, as a crash of under 5 s does |
| The second primary took 392 s to load, and the first 128 s | Probably the log's adaptive rate for loads. The slowest engine drain ran at the same time | |
| The deploy takes 25 s for some views | [O1](bugs/O1-reload-after-a-deploy.md): each replaced input ends its views, on both replicas. The engines went from 16 to 30 cores for about 70 s | Keep the views, or replace one replica at a time |
| Tabs of the lost zone take 11.7 s | Their disconnects took until about 8 s, and 135,000 resumes followed. On one machine at scale 0.2, the step takes 6.5 to 8.2 s | A shorter heartbeat |
| New tabs take up to 33 s without the zone | 5 s for each silent gateway that they try | Remember the last route, or use a load balancer |
| Some deliveries took 1.0 s in every few seconds of the minute after the engine machine's return | Not known. They were on the returning engines' partitions | |
| Cores rose from 24 to 30, and memory from 60 to 92 GiB | Not separated. The gateways' views grew from 1.15M to 1.53M with equal tabs, from the reconnect on. The deploy alone added 16 GiB | Find why fewer tabs share a gateway's view |

The sizing held. The fullest log server had 14 GiB, a primary 25.8 of 31 GiB, and an engine 4.4 GiB. Before the zone's loss, engines took 0.68 cores on average with their store's threads, and afterwards about 1.05.

**Wrong guess:** that a restarted engine is ready before it has its partitions. It had adopted 2,709 inputs from its disk, and was loading those of the next draining machine.

**A mistake in the run:** the first attempt to stop the upgrade signalled nothing, so two more machines were upgraded. Finalization was rehearsed only at a small scale.

## A: the figures

`1341d35` ran the whole peak for 35 minutes: 161M rows, 400,000 sockets, 2M subscriptions and 60,000 commits/s, with default settings and the simulated primary.
**Of 2.6 billion results none was wrong, and there was no lost commit, missing delivery or reset.** Another 90, after the zone's return, could not be compared.

```sh
scripts/operate_machine.py start cluster.json HOST --binary livejoin --directory DIR       # on each machine; later with `upgrade`
livejoin bench --scale 1 --seed 421 --duration 2400 --warmup 40 --cluster cluster.json --worker-count 40 --series series.jsonl \
  --fault 70s:external:engine-16,engine-17 --fault 190s:reconnect --fault 250s:external    # SIGUSR1 ended it
scripts/summarize_faults.py report.json steps.txt 0
```

Each latency is timed on one clock, so it has no clock error. The machines' clocks, which only date the steps, were within 76 ms of the coordinator's.
The steps ran in this order. A delivery counts from its commit's arrival, and misses are bold.

| Step | Limit | Slowest delivery | Slowest commit | Slowest first result | Lowest standby share |
| --- | ---: | ---: | ---: | ---: | ---: |
| Healthy, for 69 s | 2 s | 0.52 s | 0.48 s | 0.87 s | 0.999 |
| A machine with 2 engines is cut off for 42 s | 2 s | 0.83 s | 0.30 s | 0.85 s | 0.82 |
| It returns | 2 s | 1.1 s | 0.28 s | 2.9 s | 0.98 |
| All tabs reconnect | | 10.1 s | 4.5 s, with up to 4.3 s in the generator | 10.8 s | 0.40 |
| Upgrade of the log servers, in 22 s | 2 s | 0.44 s | 0.17 s | 0.86 s | 1.00 |
| Of the primaries, in 520 s, and meanwhile of the gateways, in 267 s | 2 s | 0.73 s | 0.62 s | 2.5 s | 0.84 |
| Of the engines: **9 of 12 machines in 15 minutes** | 2 s | **2.8 s** | 0.75 s | 3.7 s | 0.79 |
| A deploy reads a further column of 40M rows | 2 s | **25 s** | 0.25 s | 26 s | 0.69 |
| A zone loses 2% of the packets that it sends, for 48 s | | 1.2 s | 0.69 s | 1.6 s | 1.00 |
| That zone, with the log's leader and the active primary, is cut off for 170 s | 10 s; commits 2 s | **11.7 s** | 1.7 s | 33 s | 0.34 |
| It returns | 2 s | **2.1 s** | 0.38 s | 19 s | 0.83 |

- **The upgrade** was to a build with [another protocol version](../experiments/next-release.patch), and disconnected no tab. It restarted both nodes of a machine together, and waited only for their role's
  `/readyz`, so it was harsher than [the guide's](../docs/guide/upgrades.md#rolling-upgrade). It was stopped to leave time for the other steps, which ran with both builds, and was not finalized. Seven of the engines' 931 seconds had a delivery over 2 s.
- **The deploy** delayed some unchanged queries by over 2 s in 41 seconds. The standby share was back at 0.99 after 150 s.
- **Without the zone,** 135,000 tabs resumed, and from 15 s on no delivery took over 1.8 s. New tabs waited for the lost gateways throughout, since there was no load balancer. The standby share had reached 0.89 at the end.

| While healthy | At the start | After the upgrade and the deploy |
| --- | ---: | ---: |
| Delivery p50; p99, as the medians of each second's | 3.6; 53 ms | 6.4; 70 ms |
| Service cores | 24.1 | 30.0 |
| Service memory | 60 GiB | 92 GiB |
| `cross_zone_bytes_per_s` | 133 MB/s | 143 MB/s |

The bulk load took 208 s. Tabs received 48.9 MB/s over the whole run.

## B: the result

[The figures](../docs/benchmarks/machines.md#postgresql-on-a-machine-of-its-own) miss both targets. The machines were held for 22 minutes.

**The rehearsal found a stall.** The source shrank its socket's receive buffer after the connect, so that the walsender coalesces its messages. Across a veth pair the kernel then dropped
segments, and 15 MiB of WAL took 0.3, 0.3, 2, 36 and 36 s at an MTU of 1,500, and over 2 s at larger ones. Without that call, six runs took 0.2 to 0.4 s. `8fca519` limits it to loopback.

**So across a network the walsender is the limit again.** It sends a packet per message, and takes a whole core for 26,000 commits/s, while both machines' tunnels take 0.7 cores each.

| Receive buffer of the source | Drain of 720,000 commits | After the reconnect | Walsender | Tunnel of the database |
| --- | ---: | --- | ---: | ---: |
| The kernel's choice, up to 32 MiB | 27.4 s | Not separated | 0.99 cores | 0.69 cores |
| At most 384 KiB, by `net.ipv4.tcp_rmem` | 27.2 s | 21.5 s, or 33,400 commits/s | 0.79 cores | 0.19 cores |

The second run saves CPU time, but shows no gain in all. Its window was then the limit, and its source's machine lost 0.7 cores to other tenants. Not built: a window that follows the measured round trip.

**A sizing error.** The normalized schema at `--scale 0.25 --history-scale 0` filled the 24 GiB that three log servers and four engines shared. Commits then waited, as they should, and the run was repeated with 5.7M rows.
