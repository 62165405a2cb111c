# CPU time of the steady state

**Problem.** At the peak, engines took 6.7 cores against a bound of 1.1, and [the tail is the wait for a core](peak-tail.md).

**Method.** Unless stated otherwise, figures are from a shared machine with a load average of 50 to 120, and from optimized builds without link-time optimization. Two equal clusters
that run there at once differ by up to 4%, so a single change is described by counts, or by its share of a profile. Instructions are callgrind's, for one engine at
`--scale 0.005 --history-scale 0 --commit-rate-factor 2`.

## Where the time went

One engine with its share of the peak and no standbys, `--scale 0.06 --history-scale 0 --engines 1`:

| Part | Share of the time | Per commit |
| --- | ---: | --- |
| Operators and results of updates | 42% | 2.6 deltas; about 54,000 instructions, at under 0.5 per cycle |
| Fetches, reads of stored rows, dropping views | 18% | 0.16 first results |
| Zstandard | 9% | 31,000 instructions, a quarter of all |
| Reading and applying records | 10% | |
| Sockets and wake-ups | 8% | 22% in kernel code on an idle machine, where waking a core costs more |

By source line, the largest entries were 2% each. Prefetch instructions together had about 7%, so the engine is bound by cache misses that already overlap.

## Changes

| Change | What was paid | Its own effect | Cost |
| --- | --- | --- | --- |
| Text of up to 376 bytes is coded with Huffman codes only, still as a Zstandard frame | 41,000 instructions per delta with text, mostly for matches and tables | About 13,000. Engines 0.210 to 0.202 cores in one concurrent pair, while other roles fell 1 to 3% | Such text is 4 bytes larger; 0.6% more bytes to tabs |
| A write is followed by a poll only if its queue reached 64 KiB | Engines, gateways and log servers all ask for the length of their queues, so each round with output had a second poll and `epoll_wait` | One poll less per round. Not timed by itself | A node may not wait for a shorter queue |
| A poll whose reads are all applied asks for no further poll | One more poll for most records, since each new issue reads two keys | Not timed by itself | |
| The bodies of deltas share blocks of 32 KiB | Two allocations per delta, which the recent events freed seconds later: about 2% of an engine | One allocation per block | A withheld delta is copied |
| An update records its changed columns | Each index and plan compared both rows, and plans hashed the keys of updates that they then skipped | Key hashes fell from 239,000 to 157,000, and comparisons from 98,000 to 53,000, together with other changes to fills | 8 bytes per update in the history |
| A group is found by its id, and its rows are prefetched | Three dependent misses per changed group: about 1% | Not timed by itself | |
| The standby of a closed view is closed at the gateway's next tick | One wake-up of an engine per closed view | The tick already writes to that link | The standby lives up to 100 ms longer |
| The connections of a view share a merge of deltas, found by its two handles | A gateway that was behind merged and compressed once per tab | One merge per view and pair of versions | Up to 1 MiB per gateway |
| A home gateway keeps 256 tabs of a partition instead of 128 | Each further tab is on a random gateway, which its engine then writes to | In a model of the peak's tabs and commits, 38 instead of 58 messages from engines per record | In that model the busiest gateway has 2.06 instead of 1.95 times the mean load |

## All changes together

The same commit with and without them. No result was wrong. **The alternating runs show no gain beyond their spread.**

`scripts/measure_targets.py BINARY peak --scale-factor 0.3 --duration 12 --seed 7 -- --warmup 5`, in release builds on a 32-core virtual machine without other work:

| | Without | With |
| --- | --- | --- |
| Engine cores | 4.07, 2.82, 3.01 | 3.03, 2.43, 3.12 |
| Gateway cores | 2.48, 2.14, 2.22 | 2.27, 2.00, 2.30 |
| Delivery p99 (ms) | 30, 6.5, 6.9 | 8.4, 5.9, 8.7 |
| `standby_view_share` | 0.63, 0.78, 0.73 | 0.72, 0.85, 0.68 |
| Seconds that the machine waited for its host | 193, 12, 28 | 114, 8, 84 |

The host's load decided the figures, and the warm-up was too short: engines were still opening standbys. In the only quiet pair, engines took 14% less.

Both builds at once on four cores of the shared machine, with all standbys open, at `--scale 0.03 --history-scale 0 --engines 2 --gateways 4` and seeds 2, 3 and 4:

| | Without | With |
| --- | --- | --- |
| Engine cores | 0.358, 0.367, 0.341 | 0.337, 0.353, 0.329 |
| Gateway cores | 0.277, 0.292, 0.268 | 0.276, 0.288, 0.267 |
| Engines' memory (MiB) | 987, 1,054, 1,044 | 1,014, 1,050, 1,073 |

So engines gained 4 to 6% there and gateways nothing, and tabs received 0.7% more bytes.

## What did not help

| Tried | Result |
| --- | --- |
| The executable's code on huge pages, copied there by a preloaded library | Hot code spans 730 pages, but engines took 0.197 and 0.182 cores against 0.191 and 0.186, and other roles 2 to 13% more |
| No purging of freed memory | Only 55 to 75% of an engine's heap is on huge pages: mimalloc purges slice by slice if part of a scheduled range was reused. Without purging, engines took 0.163 and 0.188 cores against 0.167 and 0.203, for 14% more memory. `khugepaged` should repair the splits in time, so nothing was changed |
| A limit of 512 tabs, or further tabs on neighboring gateways, in the model | 35 and 40 messages per record |

**Wrong guess.** Engines seemed to write to all 26 gateways for each record. [Homes](tab-routes.md) already align them, and only the tabs beyond a home's limit did that.

**Not built.** Leaving short text uncompressed would save the remaining time for an eighth more bytes. Not waking a plan for an update of other columns would save about 13% of the woken
plans, the cheapest ones, but the changed columns are known only after a batch of changes is applied.

## What stands in the way

- A commit wakes about four plans, each with about 7,000 instructions before any operator, and changes 2.6 results. With one commit per partition and record, nothing amortizes that.
  The roofline's 0.9 µs is for one query with large records, and assumes a quarter of its real instructions.
- A gateway is 50% `send`, and its own code is flat. Only fewer messages would change that, and those cost latency.
- At high commit rates the operators dominate: feeding updates 10%, delta joins 8%, results 13%, applying changes 10%. Plans combine records only once they are 250 ms behind.
  The highest rate that two engines hold was not measured with these changes.
