# C5: the loss of an engine delays tabs on healthy engines

**Fixed for tabs on healthy engines. The failed engine's tabs can still wait for over 10 s, unless they have [standby views](../standby-views.md).**
With them, the fix of cause 3 and its two tests were deleted, and the rules of cause 4 apply to any backlog of fetches.

**Found by** the [fault runs at peak](../peak-load.md#faults-found-what-healthy-runs-did-not), after `953ba5e` had moved the engines' rows to disk.
Deliveries took 18 s through the failed engines, and 13 s through the others. `76a3214` took 3.4 s.

## Method

```sh
livejoin bench --binary BUILD --history-scale 0 --engines 3 --gateways 10 --scale 0.1 --commit-rate-factor 1.5 --duration 20 --fault 6s:pause:engine:12s
livejoin bench --binary BUILD --history-scale 0 --engines 3 --gateways 10 --scale 0.12 --commit-rate-factor 2 --duration 26 --fault 8s:pause:engine:12s
```

`engine-0` had one core, both survivors shared a second, and all other processes four more. With a core per engine the second command did
not show the bug (7.5 s; 0.3 s), which is why earlier local runs missed it. Each survivor takes over 17,000 or 20,000 views, as at peak.
The first command gives `76a3214` its time at peak, and the second gives `5d05f6e` about the times of the bug.
"Cold" runs had `scripts/evict_engine_files.py`. Compilers kept the machine's load average at 60 to 140, so equal builds differ by half.

Each entry is one run: the slowest delivery in seconds through the failed engine, and through the others. No result was wrong.

| Build | First command | Second command |
| --- | --- | --- |
| `76a3214` | 3.4; 0.14 | 5.9; 0.20 |
| `5d05f6e` | 6.6; 0.27 and 10.1; 0.68 | 22.1; **12.8**. Cold: 31.4; **22.4** |
| Causes 1 and 2 fixed | | 19.4; **13.6** and 22.3; **18.4** |
| Also 3 | | 17.8; **6.7**. Cold: 17.3; **9.4** |
| Also 4, with first results ahead of the takeover | 9.8; 0.14. Cold: 11.4; 0.34 | 14.9; 0.35. Cold: 20.9; 0.82 |
| Final | 7.9; 0.14. Cold: 11.1; 0.25 | 12.9; 0.39 |

With a core per engine, the final build took 6.2 s and 0.27 s in the second command. The run at peak on 45 machines was not repeated.

## Causes and fixes

1. **A survivor fell behind the log.** A poll was meant to repeat its round only if no work was left. It compared the round's deadline with its own
   earlier start, so under a real clock it ran four full rounds, 30 to 50 ms in all, and a link gives 256 KiB between polls. The simulation's
   clock stands still during a poll, which hid this. The further rounds are now short, and start no fetch.
2. **Gateways then took that survivor for failed,** and moved all its views at once to a cold replica with a backlog. Views now leave an engine
   whose frontier still advances only after a warm-up.
3. **A takeover counted as thousands of tenants** in the queues of fetches and of lanes. It now takes turns like one, and the resumes of the engine's
   own partitions start first. It is recognized by resumes in partitions without views.
4. **A busy live lane waited for each read** behind up to 64 jobs of the takeover. Its lag made its tenant look expensive, so its views were ended
   for a change of lane, and fetched again. Urgent reads now overtake submitted jobs, and during a takeover's backlog no live view changes its lane.
   Waiting reads then also do not mark a partition as unavailable, unless its rows are still being sorted; that rule has no test.

All of these only order work or choose an engine, so none can change a result.

**Failed attempts.** Equal turns for a takeover and the other fetches: its turns are several times larger, so the others still queued for 9 s.
Forgetting its partitions whenever the backlog was short: the busiest arrive first, and then counted as ordinary. Starting first results ahead of it
lengthened it by up to 2 s, so they get one turn in four.

## What remains

The failed engine's tabs wait until their views are rebuilt from disk, which takes about three times as long as from memory, in a flat profile.
Nearly every large partition changes within seconds, so no order of the work helps much. Only a replica in memory would, and undoing the store is
worse: `76a3214` exits once its rows exceed its memory, 65 times in a minute with 1 GB of rows under a limit of 1 GiB, while this is a delay during a fault.
`--in-memory` makes that trade. A survivor that stalls entirely for 1 s still loses its views at once, and resumes still wait at the memory budget.

## Tests and cost

| Cause | Test |
| --- | --- |
| 1 | simulation: `open_at_most_32_views_per_poll_while_reads_are_answered` |
| 2 | gateway: `keep_a_view_on_a_lagging_engine_until_the_other_replica_can_answer` |
| 4 | store: `start_an_urgent_read_ahead_of_submitted_jobs`; dataflow: `end_no_live_view_for_a_change_of_its_lane_during_a_backlog_of_fetches` |
| With open standbys | simulation: `deliver_in_time_after_the_loss_of_an_engine_with_rows_on_disk` in `engine_storage.rs` |
| The rest | simulation: the expected failure of that name, with 48 seeds and 3 s. It had been replaced by the test above, and is restored unchanged |

A view leaves a lagging engine with two fetches instead of one. A read costs one more poll. During a takeover, an expensive tenant stays in its shared lane.
A gateway's status has the new health `stalled`.
