# Admission and the memory pool

**Problem.** An overload outlasted its cause. Memory was a sample of the resident size, which stays high while the allocator keeps freed pages, so a timer
admitted work again. Standby views add a kind of work that must yield to all others. **The memory half is built. Recovery from a surge of commits is not improved.**

## Memory

The allocator counts live bytes, in batches of 64 KiB per thread. `MemoryPool` adds reservations, and has one limit per priority. Its cost per allocation is not measured.

| Option | Outcome |
| --- | --- |
| Every consumer reports its bytes | Not built. Operator state has no byte counts, and shared rows would count twice |
| The sample, plus the reservations since | Not built. It still never falls |
| Live bytes, with 30% of the budget left for fragmentation | Chosen. A heap profile of the benchmark had about 23% of an engine's memory not live |

A buffer may hold a sixth of the free bytes, so buffers shrink without a threshold. Only the history follows that rule continuously. `Bases`, `PastResults`, `Replacements` and the
evaluation slots still use the three levels of `MemoryPressure` and their own divisors; the levels now come from the pool. No product code holds a reservation yet.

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

## Next steps

1. Keep a lagging plan's history, or let the plan skip, instead of ending its views. Then measure the patch's changes one at a time, and never throttle resumes.
2. Move no view between two engines that both lag, and send an unanswered view to its own engine once that is ready.
3. A gateway stops counting a fetch after 200 ms, so an engine's queue reached 9,000. Let the engine grant the credit.
4. Delete `MemoryPressure`, and the takeover classes of `FetchQueue` once standbys serve failovers.
5. A link for large bodies is not started, so N471, N541, N651 and N655 are open.
