# The tail at the peak

**Problem.** With standbys, delivery p99 at the peak was 120 to 390 ms, against 25 to 46 in the release.

**Method.** [`measure_stalls.py`](../experiments/measure_stalls.py) prints each second's tail beside the event loops' run time, their wait for a core, and the idle cores.
Single stalls come from `perf`: a run of consecutive samples of one thread in one function is one long call, however busy the machine is.

## The cause: waiting for a core

`--scale 1 --history-scale 0 --duration 24`, three alternating pairs on an idle 32-core virtual machine. No result was wrong. `9616f05` has the first three changes below, without the bound on due views,
and [standbys](standby-views.md) that still do all the work of a served view. Half of the seconds of both builds had a time slice of 300 µs, which raised their tails.

| | `0a24ba4` | `9616f05` |
| --- | --- | --- |
| Delivery p50; p99 (ms) | 6.7, 6.2, 7.3; 49, 39, 45 | 16, 11, 13; **194, 151, 166** |
| First result p99 (ms) | 84, 65, 79 | 225, 184, 207 |
| `service_cores` | 14.1 | 15.6, 15.1, 15.4 |
| Engines' event loops: running; waiting for a core (s/s) | 4.8 to 4.9; 6.2 to 6.3 | 7.0 to 7.2; 6.9 to 7.2 |
| Gateways' | 7.5 to 7.9; 11.9 to 12.1 | 6.7 to 6.8; 9.7 to 10.1 |
| Generator cores; idle cores | 10.3 to 10.5; 4.9 to 5.2 | 10.0 to 10.2; 4.0 to 4.5 |
| The roles' peak memory (GiB); `open_tabs_s` | 29.9 to 30.5; 39 to 44 | 31.5 to 31.8; 42 to 45 |
| `standby_view_share` | | 0.998 |

**The machine is 87% busy, and an engine waits for a core as long as it runs.** Standbys raised the time for which the 16 engines are runnable from 69% to 89%, so the busiest have no slack.
Four cores are idle meanwhile. That fits a scheduler that stops searching for an idle core near this load, which was not tested. A third of the load is the generator's.
So the tail follows the total CPU time and its bursts, and no single stall explains it.

**Wrong guesses.** A backlog of standbys does keep engines fully busy after a cold start at smaller scales, but at the peak they are open before the window. No view moved.
The generator decodes the compact protocol no slower than JSON. Affinity does not concentrate popular boards.

## Changes

The evidence is from a shared machine, and is CPU time or counts. None of these changes was timed by itself on the idle one.

| Change | Evidence | Its own effect |
| --- | --- | --- |
| A thread populates the next huge page | A first write to one took 8 to 12 ms on an event loop, since the host maps it too. Growing engines had 12 in 5 s | In 10 s of growth, that thread took 270 ms, and 7 faults of 67 ms in all remained. The first page of a 32 MiB chunk and large blocks are not predicted. It costs about 2 MiB per chunk that is being filled |
| A change of the routes reviews a gateway's views in 32 polls, and a poll takes 512 other due views | A second's retries took up to 13 ms. A flip of an engine's busy flag reviewed all 40,000 views at once | Bounds the poll; not timed |
| The engine's thread reads up to 16 blocks per call from the kernel's cache | An update that waits for a store thread holds back the link's frontier | In the steady state, store threads fell from 8.5% of the event loops' time to nearly none, and `Store::poll` rose from 4.7% to 5.8%. tmpfs refuses such reads |
| **An empty update waits for the connection's heartbeat** | In all six runs above, seconds 2, 7, 12, 17 and 22 had most of the worst tails, about two to four times the others'. When the log moved after the opening, all quiet tabs got an update in one second, and their heartbeats stayed in step | Before it, messages at scale 0.4 swung between 83,000 and 184,000 per second. A test shows that they now stay spread; the effect on the tail is not measured |
| Standbys get an eighth of a step, not up to half | Their combined records meet cold caches: single steps took up to 16 ms | A quarter of the work per step, with more polls; not timed |

The heartbeats fell in step only because the log is quiet while the benchmark opens its tabs. A deployment sees that after a quiet period or a stall of over 18 s.

## What did not help

| Tried | Result |
| --- | --- |
| A time slice of 300 µs, at the peak | Worse for both builds: most seconds with it had a higher p50 and p99 than their neighbors |
| Pinned engines, `SCHED_BATCH` for gateways, a slice of 12 ms | Alternated at scale 0.4 on cores that other work also used. No mode stood out, so this shows little |
| An eighth of a step, during a backlog of standbys | The p50 stayed at 6 ms. Fills and the starts of fetches make those polls long |

## What remains

**CPU time.** In the steady state an engine's profile is flat: operators and results 44%, applying records 13%, sockets 8%, fetches and their reads 13%, Zstandard 6%, dropping views 3%.
A gateway is half `send`. No function has more than 3.3%, so 0.8 of the release's cores needs fewer messages or no standbys, not tuning. Opening tabs is as flat.

**Memory.** An engine with the peak's share has 1,690 MiB resident and 1,460 live: rows 500, their slots, indexes and keys 220, delta joins 220, results 140, windows and joined pages 100,
views 65, history and unmerged changes 65, recent events 40. A gateway has 135 and 85, and a log server 360 and 65. The target needs 330 MiB less per engine.

- [No large pages](../experiments/no-large-pages.patch) would save about 4%. The writer's slabs then need 124 KiB: in a test of the allocator alone, 128 KiB took 1.53 times their size, and 124 KiB 1.06.
- A standby's operators and results are a fifth of an engine, but without them a failover rebuilds its views.

**Gateways under overload.** Every 200 ms, one poll visits all queued connections, and all connections once a link lags by 1.5 s. That took up to 10 and 28 ms on starved cores, and is not sliced.

**The measurement.** On one machine the generator competes with the service. Its workers under `SCHED_IDLE`, for both builds, would show the tail that separate machines have.
