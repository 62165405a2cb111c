# Overdue fetches: asking the other replica too

**Problem.** A gateway left an engine only if its link lagged, or if the engine reported a partition as unavailable. Each cause of slowness needed its own report, and three had none:
[a hung write of past rows](bugs/T1701-resumes-wait-for-a-hung-disk.md), [a new table that cannot be stored](bugs/T1702-new-table-waits-for-a-full-disk.md), and
[a stuck reload for a further column](bugs/T1703-further-column-waits-for-a-reload.md). Reads of past rows had none either. The fetches waited for the whole fault, beside a healthy replica.

**The limit** is the healthy replica's own time, 0.2 to 0.4 s in these cases. A gateway cannot tell a fault from an expensive fetch sooner than by waiting.

## Options

Only the last was built. The others were rejected by reading the code.

| Option | Why not |
| --- | --- |
| Report each of these waits | It covers the known causes only. A report also moves the partition's live views, which the fault does not affect |
| Move an overdue fetch, with a growing timeout | An engine cancels the load of a history with its last waiter. A resume that takes 3 s on either engine would lose its first attempts |
| Send every overdue fetch twice | A huge first result would take first-result memory on both engines. The loser's work would be discarded, and then repeated as the standby |
| Open the standby early, and send the fetch twice | Chosen |

## The rule

A fetch is overdue 0.5 s after its creation, rounded up to ticks of 100 ms. Its view then gets its standby at once, instead of after the first answer. Both replicas build
every view anyway, and a standby uses only idle time and spare memory. That engine also gets a copy of the fetch, which shares the standby's computation. The copy of a
first result, whose size nobody knows, waits until the standby is open. The original continues, and the
first answer wins. The view returns to its route by a promotion, once the route has its standby and no fetch is pending.

Nothing is sent while any of these holds:

| Condition | The overload that it recognizes |
| --- | --- |
| Fetches fill the source's thread | A surge of new views, which [sharing](opening-tabs.md) serves without a copy |
| The target lacks idle time, has a backlog, refuses standbys, or has 64 unfinished requests | The same surge, a slow gateway, or a full pool |
| The target has failed within the last 2 s, or cannot serve the view | A restart of all engines |
| The target has half as many slow fetches as the source has unanswered ones | Both wait for their disks or for the log, or load a new table |
| The target has not reached the fetch's version | A fetch for a future version |
| A large event of the view is arriving | A slow transfer, which has [its own rule](../crates/gateway/src/engines/moves.rs) |

Request ids increase, so a fetch has no timer: the gateway keeps the highest id of each recent tick.

It replaces the 60 s after which an engine that still loaded a new table gave up the whole partition.

**Wrong guesses.** The first version accepted a target that had just returned. After a restart of all engines, the first to return had every fetch, and the next got standbys for all of them.
It also required a target that reports the partition as current, and T1702 still took 6.4 s: an engine defers the load of a new table that no fetch needs. The early standby now starts that load.
And every copy waited for its standby, which left 1.8 to 2.3 s: rows that were just loaded are newer than a standby's lane, which trails the log by over 1 s.
A winning copy also closed the original, which discarded its work. In the simulation, an engine that needed 0.9 s for its first results then needed 3 s more for their standbys, and a
failover in between failed its test. The original's view now stays open until its standby is.

## Results

The tester's scripts, with two engines and a gateway on two cores of a heavily loaded machine. Single runs; the figures before are the tester's, on four cores.

| Case | Slowest before | After |
| --- | --- | --- |
| T1701: 400 resumes, hung writes | The whole fault | 1.0 s |
| The same with hung reads | Not measured | 1.2 s |
| T1702: a new table, a full disk, 256 MiB | 60.3 s | 1.0 s |
| The same with the default budget | 5.4 s | 1.6 s |
| The same with a slow link | The whole fault | 1.6 s |
| T1703: a further column, a slow link or hung writes | The whole fault | 1.5 s |

These runs preceded the last correction above, and the deploys that let engines load their inputs first. With both, T1701 takes 1.0 s, and the deploys of the third and last rows delay no delivery by over 0.1 s.
Without a fault, that deploy took 0.8 s on the same cores. Beside the antagonist `slow-search`, two engines used 3.2 cores with and without hedges. The effect on the opening of tabs and on the peak was not measured.

## Cost and what remains

- A resume that is slow on both idle engines is evaluated twice, for at most 64 fetches per link at a time.
- When a copy wins, the other subscriptions of that view resume on the new engine.
- While the fault lasts, each affected fetch waits its 0.5 s. The gateway does not learn to avoid the engine.
- A healthy replica that has no memory for standbys, or is behind the log, gets no copy, so the fetch then waits for the fault as before.
