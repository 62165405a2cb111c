# A backlog that did not drain

## Problem

In [TIME10](bugs/TIME10-overload-outlasts-its-cause.md), engines that had just kept up with the load stayed behind for good after a rewind of 2 s. This scaled-down command shows it, with the
event loops of all three engines on one core, and everything else on three more:

```sh
livejoin bench --seed 611 --schema normalized --scale 0.06 --history-scale 0 --warmup 20 --duration 65 --engines 3 \
  --fault 5s:surge:churn:10:15s --fault 30s:rewind:2s --fault 40s:kill:engine
```

| Share of an engine's event loop | Before the faults | 4 s after the rewind |
| --- | ---: | ---: |
| Visiting the lagging inputs, plans and fetches | Under 2% | 46% |
| Running plans | 51% | 11% |
| Receiving and indexing changes | 32% | 23% |

A rewind queues one record for each input that it touches, and later records wait behind it. A poll applied 1,024 queued changes, and then visited every input and plan that still lagged.
In 108 polls the engine could apply 111,000 changes, and received 116,000 parts. So the backlog stayed, and kept the polls long. A failover queues the deferred records of standbys in the same way.

## Decision

A poll's budget is 32 changes per waiting input and 32 rows per waiting plan, between one and eight times the previous one. Long work keeps its share of it.
The list of lagging plans is built once per poll instead of twice, without a byte count that only a test read. These changes were not timed one by one.

| On a busy machine | Before, two runs | After, two runs |
| --- | --- | --- |
| Slowest delivery after the rewind | Growing until the load ended: 46 and 33 s | 1.4 and 5.1 s |
| Current again after the crash | 36 and 23 s, each after the load | 31 and 45 s, each after the load |

The loads ended 30, 15, 25 and 40 s after the crash, and the engines catch up only then, so the last row compares nothing. In the last run, of `f4c6aaad`, the other three cores were starved:
acknowledgements took 2 s, and 605 tabs reconnected during the surge. It was not repeated on an idle machine.

**Cost.** With over 128 waiting plans, a poll can take a few tens of milliseconds.

An engine also took its own pause for lost time if it had been behind before it, and dropped the standbys to which its views would have returned. A gap between two samples now counts for at most 0.4 s.

## What stands in the way

Updates take about 65% of each event loop at this load, and churn most of the rest. So only 12 to 20% of the views have a standby before the faults, and the surge drops those.
The crashed engine's 35,000 views then cost about 280 µs each, which is 10 s of the one core, of which a third is spare. No order of that work gives 10 s: views or updates must become cheaper.

New views that open on the survivors during the restart also make them serve the crashed engine's partitions, until those views have standbys there. That used up their spare time for 14 s.

## Not adopted

[This patch](../experiments/batched-polls.patch) of `7a7e6756` reads all of a backlog before the plans run (`INGEST`), and gives a backlog of fetches a time slice in which records accumulate (`FETCH_MS`), so that more
records are combined. Runs at a load average of 50 to 120 showed no gain, and were too noisy to show a small one. [An earlier attempt](admission.md) to give the log priority lost.
