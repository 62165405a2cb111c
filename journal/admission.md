# Admission and the memory pool

**Problem.** An overload outlasted its cause. Memory was a sample of the resident size, which stays high while the allocator keeps freed pages, so a timer
admitted work again. Standby views add a kind of work that must yield to all others. **One engine now recovers from a surge of commits in 8 s, in one run. The targets for a surge and for a cold start are not shown to be met.**

## Memory

The allocator counts live bytes, in batches of 64 KiB per thread. `MemoryPool` adds reservations, and has one limit per priority. Its cost per allocation is not measured.

| Option | Outcome |
| --- | --- |
| Every consumer reports its bytes | Not built. Operator state has no byte counts, and shared rows would count twice |
| The sample, plus the reservations since | Not built. It still never falls |
| Live bytes, with 30% of the budget left for fragmentation | Chosen. A heap profile of the benchmark had about 23% of an engine's memory not live |

A buffer may hold a sixth of the free bytes, so buffers shrink without a threshold. The history, the cache, the load queue and the unwritten changes follow that rule, which replaced
the three levels of `MemoryPressure`. The evaluations of [resumes](resumes-with-as-of.md) hold reservations.

## Order

Standbys start only when no other fetch waits, in half of the slots. `UpdateLag` refuses them while the engine is behind the log, and drops them once its lag has grown
by 1 s, which the catch-up after a pause never causes. First results keep a share of the turns, since one tenant's resumes could otherwise starve them.
The order and the lag have unit tests. Dropping standbys has none, because gateways did not open any yet.

## Measurements

These are single runs of development builds on a shared machine, with `--history-scale 0`. No result was wrong. "Before" is `d7b50c6`.

| Case | Options | Current again, before |
| --- | --- | --- |
| All engines restart and all tabs reconnect | `--scale 0.15 --engines 3` | 27 and 28 s |
| 30 times the churn for 15 s | `--scale 0.1 --engines 2` | 1.1 s; the slowest delivery took 0.6 s |
| 6 times the commits for 20 s, with both engines on one core | `--scale 0.05 --engines 2 --commit-rate-factor 2` | Not before the load ended |
| 9 times the commits for 15 s, with the engine on half a core | `--scale 0.05 --engines 1` | 24 s |

**The restart** is bound by CPU time, in a flat profile. One engine ended with 81,000 views instead of 53,000, and answered 6,500 fetches per second throughout. Even shares would take about 14 s.

**Two overloaded engines** exchanged their views: they answered 55,000 resumes for 53,000 views, and sent almost no delta for 15 s.

**One overloaded engine** ends live views, for a change of lane or because their plans have left the history. They return as resumes, some from the log.

## What failed

`experiments/updates-before-fetches.patch` made the last case take **40 s instead of 24 s**, so it was reverted. Its three changes were measured only together:

- A poll runs one more step per 16 KiB of changes that it has read.
- An engine that is behind starts one tenant's fetches per poll, in 32 slots.
- It also ends no live view for a change of lane.

Polls fell to 15 per second, 12,000 fetches queued, and 3,300 resumes read the log, against none before. The likely cause is that views which ended then waited until their resume points had left the history.
So delaying a resume makes it more expensive. An earlier variant ran further steps only while woken plans remained; it also had 4,200 such resumes, and no valid control.

## Combining overdue records

After 30 s at twice the capacity, a replay needs over 30 s, so a backlog must cost less than live commits. A skip does that only for a few small views: it computes
all views of its lane again, and needs 16,384 rows of replay first. A lane whose next record has waited for 250 to 500 ms now applies its records as one, and reports a gap.

These are single runs on a shared machine with a load average of 60 to 100: `--scale 0.02 --history-scale 0 --fault 4s:surge:commits:10:20s`, with one engine on a quarter of a core.
That is about 1.6 times its capacity. No result was wrong.

| Variant | Current again | Slowest delivery |
| --- | ---: | ---: |
| Skips without that minimum, and three of four polls only read the log | 16.4 s | 34 s |
| Combined records, and those polls (`experiments/log-before-plans.patch`) | 9.1 s | 25 s |
| Combined records alone: chosen | 8.1 s | 16 s |

The unchanged code was run only with two engines, at 8 times the commits: 27 s. Giving the log priority was a wrong guess: reading takes about 35% of the time and nearly keeps up.

**Two engines** lagged in turns, and the gateways promoted all views back and forth: up to 39,000 promotions per engine in 4 s, also after the last commit. An engine now reports that it is busy while it is
behind or has 32 overdue lanes, and for as long afterwards, up to 5 s. It then takes no views of an engine that only lags. That has unit tests, but **no valid measurement**: in two runs
the write path was starved, and in one at `--scale 0.1` the engines were saturated before the surge and did not recover. The first still had one exchange of all views.

| Other cases, with combined records, on that machine | Options | Outcome |
| --- | --- | --- |
| All engines restart, and all tabs reconnect | `--scale 0.15 --engines 3` | **Not current after 35 s.** The shares are now even. Each engine answered 2,000 resumes per second on 0.7 cores |
| 10 times the churn for 30 s | `--scale 0.02 --history-scale 0.1 --engines 3` | Current after 6.2 s |
| One engine freezes, and another is killed 1 s later | The same run | The slowest deliveries took 0.55 s and 6.1 s |
| All tabs reconnect | The same run | Current after 6.7 s |

## Next steps

1. Measure the surge and the cold start on an idle machine. Old tokens and many views per user are tested only in the simulation.
2. A cold start is bound by about 350 µs per resume on that machine, and a poll starts at most 32. A resume of an unchanged partition could be confirmed before its view is built.
3. A lane that has left the history still ends its views. It could skip, but it is usually within a task at that moment.
4. A gateway stops counting a fetch after 200 ms, so an engine's queue reached 35,000. Let the engine grant the credit.
