# Group commit and the writer's pipeline

## Problem

One writer must order 60,000 commits/s and acknowledge each within 10 ms. Every commit record costs a message to each
engine and on each gateway link, so the record rate must be bounded, while a lone commit should not wait for a timer.

## Decision

- A group is sealed at once if no record was sealed in the last `--commit-interval` (3 ms), otherwise when the interval
  ends or the group reaches 2 MiB. Up to 32 records are in flight. `pace_records_by_the_commit_interval` checks that
  900 commits in 90 ms make 31 records.
- A transaction changes the row store when it gets its position, and an undo log takes it back if the epoch ends. The same
  undo log, kept for 128 MiB past the commit, makes a short rewind a local operation.
- Parts go to all replicas and a record waits for a quorum. A server is sent at most 16 MiB ahead of its acknowledgements,
  and skips what commits meanwhile. In simulated time, commits take under 20 ms with any one server paused.
- The leader gets each record with its parts, and proposes it once the replicas report a quorum to it. The writer's own
  `Append` follows as the fallback, so the direct path may drop anything. See [write-path.md](write-path.md).
- An answer that commits nothing (a 409, a replay, a status) waits for the commit of what it saw and for an epoch
  confirmation that was sent after it. A record already in flight is no such proof: it may have committed before the
  epoch was lost.

## Measurements

`cargo bench -p livejoin-primary --bench throughput`, built without LTO: one primary and three log servers in one process,
one disk, 3 rows and an idempotency key per commit, updates uniform over all rows. The machine had 32 vCPUs and a load
average of 30 to 90 from other work, so threads often had half a core. CPU times are inflated, and the latencies are
mostly scheduling delay. None of these runs shows the latency target; they need repeating on an idle machine.

| Interval, at 20,000 commits/s (one run each) | State machine CPU per commit | Acknowledgement p50 | p99 |
| --- | --- | --- | --- |
| 1 ms | 24.1 µs | 6.5 ms | 31 ms |
| 3 ms | 19.5 µs | 6.9 ms | 59 ms |
| 10 ms | 16.8 µs | 12.2 ms | 27 ms |

3 ms costs little median latency over 1 ms and makes a third of the records. The p99 column is noise.

At an offered 60,000 commits/s the state machine used 10 to 15 µs per commit, and runs achieved 40,000 to 58,000/s. Offered
120,000/s, it reached 69,500/s. Bulk load ran at 230,000 to 390,000 rows/s and 1.7 to 2.6 µs per row. The goals of 180,000
commits/s (5.5 µs) and 1M rows/s were not reached.

The profile at 50,000/s is flat: page copies and their page faults 23%, prefetching 13%, socket writes 6%, and nothing else
above 6%. JSON parsing and compression take another 8 to 15 µs per commit on other threads.

These are the figures of the first version. [write-path.md](write-path.md) has the later work.

## What went wrong

The first version sent one `StoreParts` per server and record. Reading it again showed (it was not observed) that a 64 MiB
message on a slow link hides all heartbeats behind it: the writer would take the link for silent and resend forever, and
the leader would let the lease expire. Records are now stored in requests of about 1 MiB.

## Not built (reasoning only)

- Sealing whenever nothing is in flight gives a single sequential client more than 333 commits/s, but at peak it makes one
  record per round trip, about three times as many.
- Letting others overtake a large transaction. A 100,000-row transaction delayed them by 0.2 to 0.8 s in most runs above,
  and by up to 1.5 s at the highest load average. Overtaking needs key locks and could only move validation out of the way:
  the record must still be encoded and stored before any later one commits.
- Going past one serial thread needs the row store sharded by key, with a sequencer in front.

## The interval: latency against cores

`LIVEJOIN_COMMIT_INTERVAL=6ms livejoin bench --scale 0.1 --history-scale 0 --duration 12`, seeds 1 to 3, at `490d6e6`. Two or
three runs shared a 32-vCPU EPYC machine. Latencies are in milliseconds, and count from the commit's scheduled arrival.

| Interval | Acknowledgement p50 | Acknowledgement p99 | Arrival to delivery p50 | Service cores | Of those, the log |
| ---: | --- | --- | --- | --- | --- |
| 1 ms | 4.3, 4.7, 4.3 | 8.6, 9.8, 9.4 | 5.2, 5.5, 5.2 | 2.92, 2.84, 2.95 | 1.44, 1.38, 1.42 |
| 3 ms | 5.3, 5.4, 5.4 | 10.4, 10.2, 10.4 | 6.3, 6.7, 6.5 | 1.97, 1.95, 2.01 | 0.77, 0.75, 0.77 |
| 6 ms | 7.1, 7.2, 7.3 | 12.5, 12.3, 13.7 | 8.7, 8.9, 8.8 | 1.49, 1.47, 1.52 | 0.48, 0.46, 0.47 |
| 12 ms | 9.8, 10.2, 10.0 | 16.6, 17.0, 17.0 | 12.0, 12.5, 12.4 | 1.02, 1.16, 1.11 | 0.24, 0.28, 0.26 |

From 1 to 3 ms, a millisecond of latency saves a third of the CPU. Beyond 3 ms the acknowledgement leaves its 10 ms goal, so
3 ms stays the default.
