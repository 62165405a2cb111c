# Explicit states for fetches, views and links

**Problem.** Standby views, admission by the receiver and one mechanism for resumes all change the same code, which had no stated states. A fetch
could wait in twelve fields of the engine, with four flags. The gateway's `Upstream` had 25 fields, which 13 files changed. Link health existed
four times, and the fix for a slow handshake had reached three. This entry is a restructuring: it fixes none of those designs' bugs.

## Fetches

`FetchTable` owns every fetch and its `FetchState`. Queues hold only ids. An attempt checks all preconditions again, and a state records only why the last one stopped.

| Option | Outcome |
| --- | --- |
| Retry blocked fetches, in every poll at first and then after 20 ms plus 10 µs per fetch | The old design. With 50,000 blocked fetches, one that could continue waited up to 0.5 s |
| A state that continues where the attempt stopped | Not built. A rewind or a deploy can undo any earlier check, so each state would need transitions for both |
| An event for every precondition | Not built. Frontiers are computed on demand, so that an idle input costs nothing, and no code runs when one passes a version |
| Events for loads, hydrations and cancellations; waiters ordered by version for frontiers | Chosen. A poll checks one waiter per blocker: 4 checks for 3,000 waiters in the unit test |

No timer hides a lost wake-up. Such a fetch waits forever, which the simulation reports as no recovery.

**A wrong guess.** The test of [N640](bugs/N640-unchanged-resume-after-a-reset.md) failed afterwards, and seemed to show a changed resume. Its final random transaction had changed the result again, so
the reset was right. The test now waits for the answer first.

## The gateway

`Upstream` is now `Engines`. `CursorTable` calls `ViewTable`, which calls `LinkSet`, and none calls back. An `Opening` has everything that differs between replicas:
link, id, lane, head, gaps and frontier.

## Links

`LinkHealth` derives every silence timeout from one round trip of 1 s. Lag stays with each role, since a reader compares record indexes and a gateway frontiers.
Two values changed: a log server waits 5 s for a peer's handshake instead of 2 s, and a gateway reconnects after 100 ms instead of 150 ms.

## Speed

Three alternating pairs of `livejoin bench --scale 0.01 --history-scale 0.05 --duration 10 --fault 4s:kill:engine`, with seeds 1 to 3, ran development builds on four cores
of a shared machine. The builds also differ by unrelated commits, so this excludes only a large regression. Every result was right. A takeover at the peak was not measured.

| | Before | After |
| --- | --- | --- |
| Engine cores | 0.40, 0.40, 0.37 | 0.37, 0.36, 0.34 |
| Gateway cores | 0.18, 0.19, 0.17 | 0.18, 0.18, 0.16 |
| Median first result, ms | 4.6, 3.4, 2.4 | 2.6, 2.5, 2.4 |
| Slowest delivery through the killed engine, ms | 395, 121, 20 | 212, 181, 33 |

## Expected failures

Fourteen asserted limits and queues. They now run in `crates/simulation/tests/scaled_down`, and assert a delay, a reset or the heap. Most first pass a control without
the trigger. N961 bounds bytes and N1001 the delay of a cheap view, so one design can satisfy both. No fix has passed them yet, so the bounds are estimates. Times are simulated.

| Bug | Control | With the trigger | Bound |
| --- | --- | --- | --- |
| N742 | 0.1 s | 19 s | 2 s more |
| N1000, N1001 | 0.05 s | 4.8 s, 3.7 s | 2 s more |
| N1020 | 0.3 s | 3.7 s | 2 s more |
| N961 | 4.6 MB for one resume | 68 MB for 16 | 16 MiB |
| N655, N744 | | 31 s, 25 s | 10 s |
| N831 | | 2.25 s | 2 s |

## For the next steps

- **Standbys.** `View` can take a second `Opening`. `events.rs` applies each event to the only one, and must choose by link and id. A `Warmup` in `moves.rs` is a standby
  without an `Opening`, whose events are dropped: replace it. `CursorTable` caches a view's link in `idle_link`, and a `Wait` names a link, so a promotion must clear the first and wake the second.
- **Gaps** belong to an opening, but deltas to the view. A cursor that is behind still needs the old opening's gaps after a promotion.
- **An engine** sends deltas from a subscriber's first answer on (`set_receives_deltas`). A standby that sends only frontiers is a third value of that flag.
- **Admission.** New work starts only in `Fetches::start_fetches`, in the order of `FetchQueue`. Its takeover classes remain, since they decide today's failover time. The encoder, the
  send windows and the evaluation slots each have a fair queue of ids with another unit of cost. A pool of reservations should replace `Blocker::Memory` and `AwaitingEvaluationSlot`.
- **A new blocker** is either a threshold in `is_threshold_reached`, or an event in both `apply_events` and `get_deadline`.
- **Resumes.** `PastResults` takes a `PastRequest` and returns a `PastResponse`, and knows nothing else of fetches. It, `resume.rs` and three states can be replaced together.

## An independent test

Another model found no lost wake-up: neither in 48 deploys with 8 rewinds and 8 killed engines among resuming tabs, nor in 30 simulated seeds that also changed the memory pressure
every 75 ms. An expiring lease woke its fetch, but [restarted its load](bugs/N1103-load-outlasts-its-lease.md). N640's test still reaches its case: without the check for an unchanged result, it fails with a reset.
