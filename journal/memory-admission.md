# Admitting work by memory that is known only while it runs

## Problem

An engine checked its pool once, when a fetch created a view. Nobody knows then whether the view needs 1 kB or 100 MB, so hundreds of large views were admitted together. The only later
control was to hold back the store's large responses from 90% on. Small responses passed that gate, and the engine aborted ([MEM4](bugs/MEM4-first-results-abort-engines.md)). Large ones waited for
memory that only their own views could free ([MEM2](bugs/MEM2-first-results-deadlock.md)), even those of live updates ([J1](bugs/J1-updates-wait-for-memory.md)).

## Options

| Option | Outcome |
| --- | --- |
| Gate all reads, with a timeout | Not built. A join of a live view can need a key that a first result has requested, so no read is safe to hold |
| Cancel the largest or the youngest hydrations at a limit | Not built. Their rows are freed two sweeps later, and the others fill the pool meanwhile. So a burst of equal views is cancelled as a whole, at each retry |
| Reservations that double, as for past results | Not built. A view that outgrows its reservation starts again, so one of 80 MB is started seven times within its 5 s |
| Pause hydrations in the scheduler, give them turns, and refuse what stays blocked | Chosen |

## The design

[`engine/src/memory`](../crates/engine/src/memory/mod.rs) reviews the pool after each 256th of it has been allocated, and every 10 ms while memory is short. Below 75%, a poll pays one comparison.

1. Every response of the store is applied. The reads in flight are limited instead.
2. The dataflow charges each lane the bytes that its reads and operators have added. A paused lane suspends its hydration, and keeps applying records.
3. Once the hydrations together have half of the free bytes, four at a time have a turn.
4. One without room is blocked. The engine evicts at full speed, and then refuses it. If one has half of the blocked bytes, it is refused alone.
5. Live views end only from 100%, or for a tenant with a quarter of the pool who blocks others.
6. The engine waits 2.3 s, and the gateway makes two attempts. No message has changed, so this works during a rolling upgrade.

The review proposed to end the largest lane from 95% on. Resumes are admitted up to 95%, so each of them could then have ended a live view.

## What failed

**One timer for the whole shortage,** which was reset whenever no hydration was blocked. In MEM4's case, 32 of 40 views had no answer after 45 s. A join reads 1,024 keys ahead, which
no operator watches yet. So the eviction for a blocked join freed its own 16 MB, which unblocked it and reset the timer, and it read them again. Each hydration now has its own
deadline, which a turn does not lift, and only one has a turn during a shortage. For the same reason, full evictions are 1 s apart even at 90%, where they used to run without a pause.

**Ending a large tenant's views without demoting it.** One tenant opened 3,000 views of 500 rows on an engine of 512 MiB. Its ended views resumed at once, with a higher priority than the first
results that they had made room for, so all four queries of another tenant were refused. Its own 2,250 refused fetches were still unanswered after 20 s, since a gateway sends 32 at a time, and each waited twice.
Such a tenant now gets new views only below 75%, and after eight refusals its fetches do not wait.

**Pausing every input at twice the limit of unmerged changes,** once that limit counted index entries. An import then delayed the single rows of another tenant by 4 s. A shortage of memory now
pauses only the inputs above the average.

**A window of changes per resumed input.** An import across 64 partitions then resumed with 64 windows at once, and took an engine of 512 MiB to 496 MiB. The inputs now share one window, and small
records wait for eviction too. That case peaks at 337 MiB, and at 1,093 MiB in the previous release. Its history is then so short that its 200 pages are rebuilt about once per second.

**Turns per lane alone.** A lane hydrates 32 views together, so one tenant's burst was still cancelled as a whole ([T601](bugs/T601-burst-is-cancelled-as-a-whole.md)).
Ending some views of a lane also freed none of its capacity ([T602](bugs/T602-large-tenant-blocks-another.md), [T603](bugs/T603-unused-capacity-stays.md)).

## Results

Single runs of a release build without LTO, on five cores of a busy machine, with budgets of 1 GiB.

| Case | Before | After |
| --- | --- | --- |
| MEM1: an import of 6M rows | Abort | Peak of 768 MiB |
| MEM2: 160 aggregates of 11 MB | No answer in 45 s | 98 results and 62 refusals in 6 s |
| MEM3: ten restarts of both engines | Half of the tabs stale for good | All tabs current within 4 s each time |
| MEM4: 40 joins of 80 MB | Aborts in a loop | 12 results and 28 refusals; peak of 753 MiB |
| P4 of [the check](promise-check.md#the-final-runs), with 64 MiB and another draw of faults | Two tabs stale for 130 s | Passes, with 384 refusals and no `expired` reset |
| MEM6: 90 large views, one after the other | The pool stays full | All are admitted |

A second check used optimized builds of `69cfdd9d` or shortly after, on two to four cores of a heavily loaded machine. These are single runs too.

| Case | Outcome |
| --- | --- |
| MEM1 to MEM6 | All six hold |
| P4, with 2 lossy failovers and 9 large transactions | Passes, with 147 refusals |
| P4 with [hedged fetches](hedged-fetches.md), and another draw: 6 rewrites and 12 large transactions | **Fails** its check of resets. No result was wrong, and all tabs became current. 18 subscriptions that had been behind for 13 to 28 s were reset with `query_changed`, each across a copy of its table. The guarantees allow that after a migration, but the checker does not |
| U36's command with budgets of 512 MiB, twice | Passes with no refusal. In the run that was read by node, the engines peaked at 294 and 260 MiB. No view had a standby at the worst time. **It did not run in a cgroup** |
| [30 minutes of load](growth.md#after-the-fixes) | Not every figure levels off |

## Cost

A large first result is refused from 85% of the pool instead of 90%. A gateway of the previous release makes one attempt, so it reports `unavailable` after 2.3 s. Below 75% of a
large pool, each change pays two additions, and each run of a lane two comparisons.
