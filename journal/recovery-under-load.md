# Recovery under load

Engine failures, rewinds, mass reconnects and restarts were first run at the peak load per process here. No run had a
wrong result.

Local runs used a 32-vCPU machine at a load average of 20 to 120, where an engine often waited longer for a CPU than it ran.
So pairs ran concurrently, and their CPU time is more reliable than their latencies. Each pair ran once, not three times.
"Small" is `livejoin bench --scale 0.05 --history-scale 0.3`; "large" is `--scale 0.2 --history-scale 0.1 --engines 4`, which
gives each engine about 54,000 views. Figures from separate machines come from [the promise check](promise-check.md) and
[the peak runs](peak-load.md).

## An engine fails

The guess was that rebuilding the failed engine's views limits recovery. The profile showed mostly loading: the survivors
became second replicas of its partitions at once, and 27% of their time was the kernel zeroing new memory. The rebuild took about
1.1 s of CPU time for 18,000 views.

- An engine that has served views now waits 5 s before it loads gained partitions, and loads 4 streams at a time. This also keeps
  an isolated engine from requesting every partition at once.
- A link's fetches were sent in creation order. Now the most recently updated connections go first, since they have changes
  pending. **The first version starved the others:** under minutes of overload, 489 subscriptions outlived the log's retention.
  A quarter of the turns now go to the oldest connections, and a quarter to first results.
- First results are sent in rounds of 32 per partition, so one tenant cannot fill the link's slots. This has a unit test and
  no measurement.
- Blocked fetches were all retried every 20 ms, which by estimate takes a whole core at the 56,000 seen in one run. The
  interval now grows by 10 µs per fetch. Not measured.

| `kill:engine` | Subscriptions delayed over 250 ms | Slowest delivery |
| --- | ---: | ---: |
| Large, before (two runs) | 10,259 and 24,297 | 3.6 and 7.8 s |
| Large, deferred loads alone | 4,801 | 3.5 s |
| Large, all changes | 5,263 | 1.6 s |
| Small with 3 engines, before | 2,263 | 4.3 s |
| Small with 3 engines, all changes | 67 | 0.48 s |

The large runs were not concurrent. The order of fetches was not measured by itself.

## A rewind

A rewind ended every view of every input that it touched. Each was then built twice: at the present, and at the fork to
decide its reset.

1. Remembering the checksums of unchanged views saved the second build. It was replaced by the next step, except that each
   view still remembers its last recomputed checksum.
2. A rewind is now an ordinary record of inverse changes at the fork's version. Plans process it incrementally, and only the
   subscribers of views that changed above the fork fetch again. The discarded updates stay in the history with the fork's
   position, so positions stay sorted and none names a discarded state.

| Small, 2 engines, five 1 s rewinds in 25 s | Engine cores | Delivery p99 | Slowest delivery |
| --- | ---: | ---: | ---: |
| Before | 0.50 | 1,483 ms | 2,294 ms |
| Step 1 | 0.45 | 291 ms | 2,097 ms |
| Before | 0.54 | 1,786 ms | 2,376 ms |
| Step 2, with faster operators | 0.30 | 156 ms | 516 ms |

Step 2 had a bug that 2,900 simulation seeds missed and a review found. A fetch that crossed a view's `Ended` opened the same
subscriber again, and the delayed release of the old one dropped the view, so the engine panicked. Engines have since
[stopped ending views at a fork](reset-pacing.md).

## A rewind while an input lags

An input with outstanding parts was reloaded at a fork, and lost its history. That hit every busy input of an engine or standby
that caught up over a rewind, and [took up to 37 s](promise-check.md#7-fetches-went-to-engines-that-did-not-have-the-partition).
Only the last option was built; the others were rejected by reasoning.

| Option | Judgment |
| --- | --- |
| Hold the feed at the fork until the parts arrive, and reload after a timeout | One unavailable stream delays all others for the timeout, and a long catch-up exceeds any short one |
| Drop the discarded parts at the fork, and trim the one that it splits | Needs no new event, but a join would pass the discarded versions with only some of their changes. Every path that reports a version would have to avoid those |
| Queue the fork behind the input's parts | Every version stays exact, no input waits for another, and there is no timer. The discarded parts must still be fetched |

The engine undoes an input at the reader's `Rewound` event. The standby cannot, because its one undo log for all streams must lose the
discarded positions before any stream reuses them. It undoes at the fork record, and trims the parts that arrive later. That is
safe there, since it reads its rows only at the head. A load as of a surviving version now continues too.

These pairs ran alternately with seeds 1 to 3, at a load average of 47 to 117. The command was `livejoin bench --scale 0.05 --duration 25
--fault 10s:pause:engine:6s --fault 13s:rewind:1s`.

| | Before | After |
| --- | --- | --- |
| Loaded from the log | 161, 174, 307 MB | 0, 0, 0 |
| Slowest delivery after the rewind | 0.18, 0.28, 2.97 s | 0.34, 0.61, 2.65 s |
| Slowest delivery with `--engines 2 --log-servers 4 --fault 17s:kill:engine-1` | 10.2, 9.8, 9.4 s | 9.4, 7.3, 10.9 s |

**The reloads are gone, but these runs show no gain in latency.** Gateways already avoid a reloading engine, and a log this young loads
quickly. The last row was meant to expose the reload by killing the other replica. It took 8.4 s even without the rewind, presumably
to rebuild all 53,000 views.

Simulation seeds 0 to 5,999 pass, with 11,965 forks.

## All tabs reconnect

Engines dropped each closed view and rebuilt it seconds later. Beyond 512 closes in 250 ms, views now stay for 10 s. With two
reconnects in 30 s (small, 2 engines), engine cores fell from 0.56 to 0.35. Recovery stayed at 5.5 to 9.7 s, so the engines
were not the limit there. Retaining every closed view was rejected by estimate: churn would add 10% to the views.

## Resumes that miss the history

An engine that has just loaded a partition has no history. It read the whole partition from the log once per distinct resume
version, and every tab of a busy partition has its own. Resumes waited up to 78 s.

One read now returns the rows at the oldest waiting version and the changes up to the newest. In the simulation, over 40
resumes take at most 4 reads. Letting each log server raise the oldest version to its own horizon was rejected: a retry on
another replica could mix two base versions. The engine bisects an expired range instead.

## Routing by loaded partitions

Gateways chose by the member list and the link's health alone. They waited for a replica that was reloading or lacked a part
while the other was current, and after their own isolation they made engines load foreign partitions.

Moving a fetch after a timeout was rejected by reasoning: in a storm every fetch is slow, and a move cancels its progress.
Engines report their loaded partitions instead. A partition is reported as delayed after 0.1 s without a part, and omitted
after 0.8 s. Views move only from an omitted to a current one, so nothing moves when a shard fails for all engines. In the
simulation, a view whose stream is withheld from one replica is current within 2 s; before, it waited for the stream.

A reader with over 1,024 late parts now asks one replica first, not three. Not measured.

## Warm-ups before gradual moves

With rows on disk, a returning engine is cold, and a moved view's tabs waited for its reads. A view now opens on the new engine under a second
id, and leaves the old one only once that is answered. Each move costs a second fetch. With `--scale 0.06 --history-scale 0 --engines 4 --fault
3s:rolling-restart:engine` on an 8-core virtual machine, alternately, seeds 1 and 2:

| | Subscriptions that the report counts as affected | Incidents | Slowest delivery, ms |
| --- | --- | --- | --- |
| Close, then fetch | 89, 52 | 4, 4 | 655, 795 |
| Warm-up first | 7, 0 | 1, 0 | 733, 200 |

The two builds also differ by five minutes of other commits. The remaining incident was not explained.

## Rolling restarts: not solved

[K2](bugs/K2-drain-timeout.md) has the later fix. Gradual moves were limited to 16 unanswered fetches per link, to protect a restarted engine from 27 gateways. With 4 engines
a drain then hit its 20 s timeout. The limit is now 384 divided by the number of engines, and at least 16.

| `rolling-restart:engine` | Load average | Slowest delivery | Drains that timed out |
| --- | ---: | ---: | ---: |
| Small, before | 60 to 110 | 2.2 s | |
| Small, limit 16 | 60 to 110 | 64 ms | |
| Large, limit 16 | 20 to 60 | 2.1 s | 1 of 4 |
| Large, limit 96 | 70 to 85 | 20 s | 1 of 4 |
| Large, limit 96 | 70 to 80 | 0.73 s | 0 of 4 |

The measured windows of the large runs covered only the first two or three restarts. The 20 s stall began when the second
drain timed out, and its cause is not known: the repeat with metrics did not show it. So the larger limit is not proven to help. One
lead is untested: a cursor with a pending change resumes from its connection's last update, up to 21 s ago, which a new engine
reads from the log.

Another lead was a real defect, though not shown to cause that stall. The runtime dropped the node before its links, so an exiting
engine was silent with open sockets while it freed its memory. In one rolling restart at `--scale 0.05`, a gateway saw each of three
engines as lagging for 1.6 to 3.0 s before the link closed. With the links dropped first, each went directly from healthy to down, 1.8
to 3.9 s before its process ended. The slowest delivery was 0.6 s in both runs, whose drains had finished.

## Measured and left alone

- **Idle:** 0.15 cores at scale 0.2, mostly timer wake-ups and heartbeats, in a flat profile.
- **Long turns while healthy:** most engine turns over 6 ms, and all over 10 ms, were page faults on new huge pages while the
  heap grew (up to 36 ms). Faulting memory in ahead on another thread was not built. Hash table growth, sweeps, compaction and
  scrapes did not appear. The gateways' longest turns, 6 to 8 ms, were mostly socket writes.
- **Skew and slow readers:** `--scale 0.1 --history-scale 0.1 --engines 3 --hot-team-share 0.1 --hot-view-tabs 2000 --fault
  15s:stop-reading:5%:8s` had a delivery p99 of 17 ms and a maximum of 52 ms. The stopped tabs were current 60 ms after they read again.
