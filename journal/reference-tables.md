# A busy table that all partitions join

## Problem

30,000 views in 10,000 partitions join one replicated table, which gets 500 commits/s. One commit changes a row that all of them
show. In the released commit, each plan that this wakes then steps through every later record of the table, so the backlog grows
faster than it drains. A plan now continues at the next record that changes a key which it watches
(`crates/dataflow/src/arrangement/watchers.rs`).

## Method

`cargo bench -p livejoin --bench reference_table -- --engines 1 [--binary FILE]` commits for 30 s, and compares each result with
the acknowledged commits. The machine had a load average of 55 or more from other work, so times are rough. No result was wrong.

The first attempt used three engines and showed nothing: with a third of the plans each, the released build delivered the shared
row in 128 ms. The collapse needs enough plans on one engine.

| Build, one engine | Current again after the last commit | Shared row, slowest delivery | CPU seconds |
| --- | ---: | ---: | ---: |
| Released | 261 s; in a second run, not within 300 s | 55 s | 150 |
| With watched keys, three runs on successive builds | 3 to 217 ms, polled every 200 ms | 0.14 to 0.53 s | 1.0 to 1.4 |

## Restarts, unconfined queries and memory

With three engines, one run each:

- `--restart-engine` kills an engine under load. No view was reset, and the slowest delivery took 1.2 to 1.8 s, against 0.55 s in the
  released build, which has every row in memory.
- `--routing unconfined` has no confined scan. Before views were spread by their parameters, all ran on one engine; now each
  has 9,000 to 10,500.
- An engine reads only the watched keys from its disk: about 40,000 reads for its 10,000 views, with 3M or 6M rows in the table.
- Resident memory does not grow from 3M to 6M rows, but it is 700 to 800 MiB, against 590 MiB in the released build at 3M. The
  history was at its limit of 256 MiB, full of the bulk load. Memory after that has expired was not measured.
- The restarted engine opened its base of the table, discarded it within seconds, and was still loading the table 15 s later. The
  base was a whole history behind. Which limit discards it is not known.
