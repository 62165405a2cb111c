# Standby views

**Problem.** A view existed on one engine, so a failover rebuilt it from disk just as capacity was lost: 8 s when one of three engines froze
([C5](bugs/C5-takeover-delays-healthy-engines.md), [K3](bugs/K3-failure-beside-a-healthy-replica.md)). That cost also forced a slow detection, of 1 s.

## Options

| Option | Outcome |
| --- | --- |
| A second opening whose events are dropped, and a fetch per view at the failover | An earlier prototype: 2.5 s, for 44% more engine CPU time and 73% more engine memory |
| One version and one checksum for a whole partition | Not built. Lanes, withheld views and skips give the views of a partition different frontiers, and one mismatch would refetch all |
| A silent standby; one message per link, with a version and a checksum per view; replay from the ring buffer | Chosen. Cursors stay attached, and the engine reads no row |
| Both replicas send deltas | **Not built, so not compared.** It needs no detection, but doubles the gateways' input and sends every delta across zones |

A promotion is cheap, so a false detection is harmless. Silence of 350 ms or a lag of 550 ms now suffices; both follow from the heartbeat intervals and need no further message.
The same rule replaced the warm-ups of planned moves, with their two timeouts and the wait for clients to pass a load's version.

**Wrong guesses.** A lagging engine may never reach the first version of a standby that was opened during its lag, so the promotion waited forever; the cursors now
fetch from that standby's engine. Reviewing a view only at the tick after its standby opened delayed planned moves by 100 ms.
Counting standbys as views doubled the operator's figures and a hot partition's load.

## Measurements

The Failover commands on an idle 32-core machine, with a release build from before the shedding below. Commands 2, 3 and 4 ran at the same time, on 12, 10 and 10
cores, with seeds 1 to 3. No run had a wrong result or an unnecessary reset. The released figures are from earlier runs, not from alternating ones.

| Command | Released | Slowest delivery | `standby_view_share` |
| --- | --- | --- | --- |
| 1. One of 16 engines freezes at the peak | 2.5 to 3.7 s | 942 ms, in one run. A second run exceeded the harness's timeout, which also spoiled the third | 0.999 |
| 2. One of 3 | 8.2 s | 709, 545 and 582 ms | 0.999 |
| 3. One of 3, normalized | 6.1 s | **1,044**, 479 and 510 ms | **0.16 to 0.22** |
| 4. One of 2 busy engines pauses | 38 s or more | **52 to 64 s** | **0.00 to 0.23** |

```sh
livejoin bench --scale 1 --history-scale 0 --duration 50 --fault 10s:pause:engine:25s                                        # 1
livejoin bench --scale 0.2 --history-scale 0.1 --warmup 18 --engines 3 --duration 26 --fault 7s:pause:engine:18s             # 2
livejoin bench --scale 0.1 --history-scale 0.1 --engines 3 --schema normalized --duration 38 --fault 22s:pause:engine:15s    # 3
livejoin bench --scale 0.1 --history-scale 0 --engines 2 --commit-rate-factor 6 --duration 60 --fault 12s:pause:engine:3s    # 4
```

The share is the minimum before the fault. In command 3, standbys were probably still opening when the window began, since the fault 22 s later needed no long wait.
In command 1, engines took 8.9 cores and 35 GiB, fault and rebuilding included, against 5.1 cores and about 25 GiB without standbys. Its 2 s hold, but deliveries took 100 to 475 ms already before the fault.

## Standbys on a busy engine

Command 4 fell behind *before* its fault: an engine that is 60 to 70% busy cannot maintain as many standbys again. A giant team showed the same, with a median of 10 s.
Engines dropped standbys only when their reader lagged, which it does not while only plans do, and gateways reopened them a second later.

The first remedy, since replaced by [deferred standbys](deferred-standbys.md): an engine whose steps have all left work for 500 ms drops the standbys of the partitions that are that far behind. The cause `Overloaded` keeps the gateway from
reopening them there for 60 s. The backoff is in the gateway because only it knows whether a standby is for a move, which must not wait.
Such partitions are unprotected, and their inputs stay active for another 30 to 60 s.

One run each on a shared machine, of command 4 with `--scale 0.03` and a `--commit-rate-factor` of 12 and 10: the shedding alone still collapsed, with 30 s. Together with
[skips of overdue records](admission.md), the slowest delivery took 1.3 s, and a third of one engine's standbys were dropped. The runs differ in load, so they do not show what each change gains.
**At its full size, command 4 still fell behind before its fault** in two runs on that machine, with 58 and 84 s. Each engine got at most 0.8 cores there, which may not even carry its own views.

## Zones and drains

A gateway prefers the replica in its own zone, which exists for two thirds of the partitions in three zones. The effect on `cross_zone_bytes_per_s` is not measured.
A drain used to wait for the deferred loads of the other engines, and timed out. The standbys that replace those of a draining engine now start their loads; that has no test.

## Tests

C5's expected failure was wrong as a test of failovers: its engines paused their inputs at 2,000 unwritten bytes, so 23 of its 48 seeds failed *without* the crash.
Its replacement has room for the changes, lets the standbys open, and allows 450 ms instead of 3 s, on 8 seeds. Without standbys, seed 1 takes over 1 s. No independent test has checked the replacement.

`standbys.rs` of the gateway's tests covers each fault, a drain, a rewind and the backoff.
The random seeds must reach promotions and refused promotions. Five older tests changed: two ignore the fetches of standbys, one keeps the standby from opening,
one counts moves instead of resumes, and one expects each delta to be computed twice.

## Independent test

A model that did not write this recorded clients for 150 s under 24 random faults, with rewinds, failovers and deploys: all 172,245 compared results held. It also ran the benchmark with two
engines lost 1 s apart, with a deploy of a further column, and with surges. No result was wrong, and none was reset. One thing broke: two overloaded engines
[exchanged all views repeatedly](admission.md#combining-overdue-records).

Of five planted bugs, the simulation finds two within 50 seeds: `promotion-without-replay` in 4, and `frontier-before-promotion` in 7. It missed the other three in
200 seeds, and [finds them now](deferred-standbys.md#tests). 400 seeds pass, and 300 of them had 4,272
promotions and 261 refused ones, but no dropped standby: only the timing of `BusyPeriod` and the gateway's backoff have tests.

A recorded history of clients held in one run of 80 s, with 18 faults, rewinds, failovers and deploys: 107,609 compared results and 2,863 resumes. Its time limits were not judged.

## Next steps

- Build the variant in which both replicas send, and compare.
- A standby's `StandbyOpened` makes a batch urgent, and each close is a message. Keeping only the rows of idle views is untried.
- Count the promotions that coincide with rewinds, deploys, skips and revocations, and run 20,000 seeds.
- A promotion whose lane lags is checked in every poll of the engine.
