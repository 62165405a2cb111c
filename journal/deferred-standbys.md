# Deferred standbys, and paced moves

**Problem.** [Standbys](standby-views.md) made a busy cluster worse than `0a24ba4`. Their plans had the priority and the cost of served ones, and held back the
frontier of every link. Two engines that were 60 to 70% busy fell behind without a fault, and shedding whole partitions left the views that are most expensive to rebuild unprotected.

## Design

| Rule | Why |
| --- | --- |
| A lane with only standbys runs after all woken lanes, and is in no frontier or exception | It then delays a delivery by an eighth of a step. This replaced the shedding of lagging partitions |
| It trails the log by 1 to 2 s, and applies each second's records as one | It halves its cost. A promotion needs the result at the failed engine's last version, so the trail must exceed the detection time |
| A promotion names a version that no gap may span. A woken lane answers nothing until it has reached the frontier | The first avoids refusals. Without the second, a one-shot query could be 2 s old. Neither can change a result: the checksum still decides |
| It does not trail while the history is too short for that | It would be invalidated |
| A view moves only while its target's link has fewer than 128 unanswered requests, or none if that engine is busy | The views that have not moved are still open when a paused engine returns. Only promotions away from a failing engine are immediate |
| A tenant with half of 128 views gets its lane at once, and a second one for its standbys | A later change of lane ends its live views. A spread partition has served views and standbys on each engine |

## What each change gained

These are single runs of optimized development builds on a machine with a load average of 30 to 100, with each engine's thread pinned to a core:
`--scale 0.06 --history-scale 0 --engines 2 --commit-rate-factor 6 --fault 6s:pause:engine:3s`. They show causes, not gains. No result was wrong.

| Build | Slowest delivery: paused engine; other | What remained |
| --- | --- | --- |
| Deferral alone | 3.6 s; 0.9 s | All views returned at once to an engine whose standbys were 5 s behind |
| With paced moves and lanes for standbys | 6.5 s; 0.7 s, and on a quieter machine 1.9 s; 0.4 s | The catch-up made the largest tenant look expensive, and 1,000 of its views ended for a change of lane |
| With early lanes, and no change of a lane that was just promoted | Not run at this size | |

In those runs, the plans of the same partitions took 400 ms per second on the engine that served them and 200 ms on the other; and 210 ms against 80 ms for the other half.

## Measurements

`c2a5929` against `0a24ba4`, alternately, in release builds on a 32-core machine. Three benchmarks ran at once on 10 or 11 cores each, which was a mistake: they
delayed each other, some runs of either build missed their commit rate, and many exceeded a timeout of 100 s. So **these figures show no gain.** No completed run had a wrong result or an unnecessary reset.

| [Command](targets-540a432.md), with a shorter window | `0a24ba4` | `c2a5929` | Required |
| --- | --- | --- | --- |
| 4, with `--warmup 12 --duration 26` | 20.8, 20.8 and 20.2 s. One run had 2.5 s before the fault | 24.5 and 29.5 s, and one timeout. **5.6 and 7.9 s before the fault** | 2 s |
| The giant team, with `--duration 25` | 1.57 s, and two timeouts | 1.61 s with a standby share of 0.83, and two timeouts | 1 s |
| 5, with `--duration 35` | 25, 37 and 21 s | 27 and 32 s, and one timeout | 12 s |
| 3, with `--duration 28` and a pause of 5 s | Not run | 950 and 598 ms. The share was 0.38 and 0.20 at the window's start, and 1.0 at the fault. One run gave no report | 1 s |
| 2 | Not run | No run finished | 1 s |

So **standbys still make an engine worse that is nearly saturated without them.** The likely cause is that only their plans are deferred: the changes of their inputs are still
indexed at once, and those inputs stay active for 30 to 60 s after the standbys are dropped.

## Wrong guesses

- **Half a step for standbys.** With an eighth, 600 opened per second on a starved machine, against 3,500 first results. Half a step gave 1,400 at a smaller scale, but delayed served deltas by up to 16 ms, and was reverted.
- **Ending the views of the smaller side of a busy lane** would be 100 times cheaper, but lets one tenant force others to fetch again. Not built.
- **Treating a stalled engine like a lagging one,** with a standby before each move, would leave views stuck on an engine that is cut off while the other has no memory for standbys. Not built.

## A surge beyond capacity

With both engines on a third of a core each, `--scale 0.05 --commit-rate-factor 2 --fault 3s:surge:commits:8:15s` is about three times their capacity. They were current 35 s after it.
The reader took its own unread input for the lag of its log server, and left it 17 times, which discarded the pushed parts. It also retried each missing part five times per second.
With both fixed, it left a server 7 times, and was current after 32 s (one run each). A backlog drains at about the rate of live commits: over half of the time is reading and applying
changes, which combining does not reduce. So 30 s at twice the capacity still need over 30 s.

## Tests

`crates/simulation/tests/placement/standbys.rs` covers the deferral, dropping standbys for memory, and the pacing. Dropping them for time has only the unit tests of `UpdateLag`, since simulated work takes no time.
It also finds the three planted bugs of promotions that the random seeds had missed. The gateway's checksums mask them, unless a change is reverted and a tab stops between the two records.
Trailing standbys make that common enough for the seeds to find two of them, in 1 of 100 each.

## Next steps

- Defer the changes of an input that only standbys read, as `Backlog` does for large records, and make it passive as soon as they are dropped. Then run command 4 alone.
- The moves that spread a partition put served views into the lanes of standbys. These are separated only by the next large commit, which ends and rebuilds the standbys. Do that once the moves have ended.
- A log server pushes no parts beyond a queue of 16 MiB, but further records. Pausing both would spare an overloaded engine the fetch of each part.
- A cold start is bound by about 200 to 280 µs per view on one thread, in a flat profile: 53% operators, 17% filling arrangements, 6% the store.
- The gauge of standbys counts those that are far behind.
