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
