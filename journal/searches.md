# Searches and hot partitions

## Problem

On a quiet 8-core machine, `slow-search` delayed other tenants by 0.4 to 1.7 s, and the giant team's own deliveries took 5 s. Each figure below is one
run there, with `perf` or with temporary timers around each phase of a poll and each lane.

## What the profiles showed

| Guess | Finding |
| --- | --- |
| The giant team's 5 s are the engine's | Partly the generator's, which lagged by 8 s. Its model scanned the whole project for each search, and looked up 100,000 issues for each new view |
| The slow search's filter delays the others | The filter was a tenth of the time. Inserting 5M rows into four ordered indexes and evicting them again was half, and growing the arrangement stalled the engine for up to 574 ms |
| Receiving one part of 30 MB stalls an engine | Wrong, and the change for it was dropped: parts have 256 KiB. The engine sorted and copied them into one buffer, in a step of 116 to 152 ms |
| Pages are cheap to route to | The index of intervals searched one B-tree per interval length. That was a fifth of the 2.7 s for a commit of 100,000 rows. A treap with the highest end per subtree takes 72 ms |

## Searches

| Change | Gain by itself |
| --- | --- |
| Test a pattern's longest literal first, and index the searches by one trigram | `search-burst`: first results in 3.8 s instead of 10 s. `search-writes`: 0.35 engine cores instead of 0.76, of which the other tenants use 0.28 |
| Searches that start at one position share the pass | 32 searches cost less than three single ones in counted work |
| Keep only the matches beyond 130,000 rejected rows | See [the benchmark](../docs/benchmarks/variants.md#skew) |

An automaton over all literals would have to be rebuilt for every subscription. A trigram index over the rows would make first results cheap too, but costs
every write and several times the text on disk; it was not built.

A search needs no old row of a change unless it holds that row: to it, any other change is at most an insert. So eviction pins the rows of such a page
instead of its range. Making every search sparse was rejected: the giant team's searches read the same 62,000 newest rows, which they
share in memory and would each read from disk. An aggregate cannot do the same, since it must subtract every old row.

Round-robin among reads would have let searches drift apart, so that none shares a pass. A read now keeps its turn until it is long, and later ones wait at their
start. Moving an unfinished read to the end of the queue exposed that a scan could queue two retractions of the same rows. Only the simulation found that.

## Hot partitions

| Signal to spread | Judgment |
| --- | --- |
| The views on one gateway | Not built. It depends on the number of gateways, and they would disagree |
| An engine's CPU time | Not built. It spreads a tenant whose cost is one view or the changes themselves to all engines, and gains nothing |
| **The sum of the engines' view counts** | Chosen. Spreading does not change it, so there is no feedback, and all gateways see the same |

Spreading has a price: every engine of the partition receives and applies its large commits, so more of the other tenants notice them.
