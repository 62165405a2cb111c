# The load generator and its checker

## Problem

The benchmark must drive 400,000 sockets, 2M subscriptions and 60,000 commits/s from many processes, measure a p99 of tens
of milliseconds from acknowledgement to delivery, and prove that the answers were right. At the full rates it shares a
32-core machine with the service. All measurements below are single runs on that machine while other builds kept its load
average between 35 and 95, so latencies and CPU times are upper bounds.

## Who knows what a commit changes

Only the second option was built; the comparison is reasoning.

1. Separate writer and subscriber processes. Every subscriber needs every relevant commit and its acknowledgement time, which
   is a second fan-out system, and latencies depend on clock agreement.
2. **Each worker owns whole partitions**: their rows, commits and tabs. One thread, one clock, and nothing to exchange but
   barriers and histograms. The cost: transactions span teams only within a worker, and a team must fit one process.

Sharding by team would have been simpler, but "idle stream" and "unnecessary reset" are properties of partitions. That is why
the crate imports the partition function.

One view with 20,000 tabs does not fit one process. Instead of relaying acknowledgements, every worker generates that team's
transactions from the same seed and submits them with the same idempotency keys, so each learns the version from the
primary. A worker whose copy arrives second sees its acknowledgement late by the skew between workers, which understates that
board's latency by as much. The workers could disagree after a rewind, so the two options exclude each other.

## Checking everything is simpler than checking a sample

The requirement was every final result and every version of a 1% sample. But counting latency per commit, and noticing a missing
delivery, already needs to know which views each commit changes. Recomputing a candidate view and comparing a digest answers
that, and then the digest history is an oracle for every version of every subscription. So there is no sample.

Text is hashed when it is generated and never stored. Generating a transaction and recomputing its views costs 15 to 35 µs
(dev profile, 8 threads). Rebuilding a view's past from a per-team undo log serves two needs with one mechanism: a first
result that predates the view, and a rewind, which the model applies as one more transaction at the fork's version.

2% to 9% of deliveries arrived before their acknowledgement, which is the only source of the commit's version. Observations
therefore wait in one queue until all earlier commits are acknowledged.

A change that a later commit reverts may never be sent. Timed against the next update, it would appear as a latency of up to 20 s.
The first draft recorded the time until the reverting commit instead; that is a property of the workload, not of the
service, so these are now counted without a sample.

Pipelined transactions that were built on discarded state could commit after a rewind, and the model would have to guess which.
Pinning the connection to a timeline (`?timeline=N`) removed that case.

## Calibration

| Figure | Specified | First version | Now |
| --- | --- | --- | --- |
| First results per tab | 34 kB | 23 kB | 32 to 33 kB, after longer titles and avatar URLs and shorter descriptions |
| Deliveries/s at scale 1, from the model without a cluster | 500,000 | 481,000 (8 of 40 shards) | 492,000 (all shards, history scale 0.1) |
| Deliveries/s at scale 0.002 | 1,000 | 8,127 | not rerun; 4,524 of 5,000 at scale 0.01 |
| Distinct views at scale 1 | 1M | 1.06M | 1.06M |

- A lognormal with median 3 and p99 20 has a mean of 4.2 tabs per project, but 380,000 tabs on 110,000 projects need 3.45. Viewers are
  a mixture of a short distribution and a 3% Pareto tail.
- Wrong guess: independent draws of tabs and commit rates would average out. At a small scale one pairing of a busy project
  with many tabs presumably caused 8 times the delivery rate. The plan now takes the best of 200 random pairings for a target mean. With
  a target of 3.5 tabs, two seeds at scale 0.05 gave 24,288 and 22,716 of 25,000; the target is now 3.75.
- The idle share is 0.85 to 0.87 in runs of 10 to 20 s. It has not been measured over a full 120 s.
- In a short run, `idle_stream_latency_ms` can have few independent samples: one commit that changes a hot board counts 1,000 times.

## Cost of the generator

Release build, per worker: 0.49 cores and 258 MiB for 16,000 tabs and 2,400 commits/s. That extrapolates to about 12 cores at
the full rates, which has not been run. The profile is flat: 36% kernel, and no function above 4% in user space. A worker
took 0.15 to 0.19 cores at both scale 0.002 and 0.01, so `--worker-count 25` should be cheaper than the
default 40, at the price of more queueing in each worker. The generator's own lag had a p99 of 9 to 24 ms under that contention,
and it is part of the acknowledgement latency: a p99 near 20 ms needs an otherwise quiet machine.

The WebSocket library's stream keeps a read buffer as large as its largest message. By reasoning that is 14 GB for 400,000
first results, so tabs use the library's handshake and frame headers over one read buffer per thread.

## First results

Scale 0.05 with all history (8.8M rows), 20 s: 3,010 commits/s, 1,626,345 results verified, none wrong, delivery p50 3.0 ms, p99
71 ms, maximum 120 ms, 1.52 service cores, 6.5 GiB. With history scale 0.1 and another seed: p50 1.2 ms, p99 33 ms, 1.87 cores.

Faults at scale 0.01, all without a wrong result:

| Fault | Affected subscriptions of 20,000 | Slowest recovery | Slowest acknowledgement |
| --- | --- | --- | --- |
| Engine killed | 14 | 0.47 s | 0.10 s |
| Engine paused for 3 s | 80 | 1.13 s | 0.05 s |
| Gateway killed | 10,046 | 0.62 s | 0.08 s |
| Log leader killed | 0 | | 0.81 s |
| Log server erased | 0 | | 0.06 s |
| Primary killed | 0 | | 1.11 s |
| Rewind of 2 s | 1,866 | 0.67 s | 0.07 s |
| All tabs reconnect | 19,893 | 1.16 s | 0.06 s |

The first run with a stale failover failed its rate, by the benchmark's own fault: 709 transactions that were waiting during it or an
earlier rewind depended on discarded commits and could never be acknowledged. They were also missing from the acknowledgement latency, which hid
a stall of about 1 s. They are now counted as cancelled, and their wait is recorded.

## Versions of commits on PostgreSQL

The checker needs each commit's exact position, which is its end LSN, and PostgreSQL's answer to `COMMIT` has none. Only the last
option was built.

| Option | Verdict |
| --- | --- |
| `pg_current_wal_flush_lsn()` after the commit | An upper bound that other connections move. A result between the true LSN and the bound would have two accepted values |
| Mutation ids, resolved by the source | One request per commit, and the system under test would supply the expected versions |
| A second slot that the benchmark decodes | Exact, but it doubles the decoding that is being measured |
| A replication origin per connection, whose `local_lsn` is the session's last commit end | Exact and independent, for one more statement per commit. The source sees an `Origin` message in each transaction |

The model needs its commits in order, and a connection waits for each fsync. So a worker is divided into shards of about 300
commits/s, each with its own model and connection, which needs no change in the checker.

That was not enough: at scale 0.3, `COMMIT` took 8 s at p99. A shard cannot split a busy partition, and a slow fsync limits every connection, so transactions queued in the
generator. On a shared machine, scale 0.05 showed the same: 7.1 s for acknowledgements, and 0.26 s for deliveries. Now the transactions that queue during an fsync form a
group, in which only the last has `synchronous_commit` on. Timing deliveries from the earlier answers can only overstate the latency.
The same run then passed, with acknowledgements of 64 ms at p99. Scale 0.3 was not repeated. At scale 0.02, a crash and promotion delayed deliveries by at most 2.0 s, without a reset.

After a failover, the origin on the promoted standby names the connection's last surviving commit. At most that one has no answer, so every commit still has its exact LSN.
