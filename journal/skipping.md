# Skipping records, and suspending first results

## Problem

The tasks of a lane are serial, and it processed every record. On an overloaded machine, 1,000 searches under 2,000 commits per second fell over
40 s behind. A first result held back the live views of its lane: by 9 to 15 s under `search-burst`, and for each read from disk.

## One version for all views of a connection

A view that skips has no result in the gap, and a connection needs one version at which all its views have one.

| Option | Judgment |
| --- | --- |
| End the lane, and let its views resume | Exact, and it existed. But two such lanes of one connection may never be readable at the same version, and each resume computes its view twice |
| The gateway asks the engines for a target version | Not built. Connections that share a view would ask for different versions, each at the cost of a first result, and it adds a round trip |
| Targets at fixed intervals of the commit time | Not built. A lane whose skip takes longer than the interval must omit some, so the problem returns one level up. Engines also see only the records of their streams |
| **The reachable position with the most trailing zeros** | Chosen. It needs no message and no clock, and lanes with skips of any lengths meet. A skip may cover little of the lag, but the next then covers at least half |

The gateway still picks the version: it moves a bound of the readable range out of the gaps. A gap is an event per view, also for one that
did not change, since its result may have changed and changed back. With the gaps ignored, the simulation finds a wrong result within a second.

## What a skip does

Feeding many records as one saves only their deltas. The work per change remains, so it bounds nothing. A skip therefore discards the operators' state,
retracts each result, and hydrates all views. The existing consolidation turns that into one difference.

The decision compares measured work: of the lane's hydrations per view, and of its records per update since it last caught up. The first can be
stale, if a key has grown since. So a lane skips only after the replay has cost as much as the estimate. A single large transaction needs no
such evidence if the operators count every row that they read. Three lanes of 300 pages then take about 60,000 rows of work each for a
commit of 80,000 rows, instead of 500,000 to 1,100,000.

Default limits made only 54 skips in 400 seeds, so a quarter of the seeds skip whenever two records are waiting. The differential tests later found that a view
which failed during a skip got no event for the gap.

## Suspending a first result

| Option | Judgment |
| --- | --- |
| Restart a long first result in a new lane | Not built. A view cannot return, so with steady churn every lane soon has live views again |
| Abort on a disk miss, and retry | Not built. It repeats the work once per level of lookups, and does nothing for a long read |
| **Set the read aside, and feed it the updates of what it has read** | Chosen. A page already has that invariant. A scan without a limit compares a changed row's position with that of its read |

Only the scans of a view's own scope are suspended, since a subquery may be shared with a live view. A lookup of a join that misses the
disk, or a subquery over a large key, still holds back the lane.

Records and first results used to alternate one for one, so a record per 2 ms slice could not keep up with 2,000 commits per second. They now get equal work.
The first version finished a batch of 32 views together, so a cheap one waited for a long one beside it. A slice now ends the batch.
