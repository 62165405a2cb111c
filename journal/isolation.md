# Isolation from large results and transactions

## Problem

A first result of 100,000 rows delayed another partition's deliveries on the same engine by about 400 ms, because one poll
consolidated, stored, copied and encoded all of it. Making the insertions cheaper had not helped
([differential-testing.md](differential-testing.md)). The goal was at most 10 to 20 ms of CPU time per poll.

## Design

Each slice reuses a state that the progress protocol already had, so gateways and messages are unchanged.

| Work | Slicing | Why results stay exact |
| --- | --- | --- |
| Applying a record | The engine queues a record of 64 KiB or more, and applies 1,024 changes per poll. | The input's frontier stays below the record, as for a missing part. |
| Updating a result | The passes over a view's changes are resumable, and use the plan's fuel. | The plan is pending, and its views have no version until the last slice. |
| Encoding a delta | The dataflow emits `DeltaSlice` events before `Changed`. | The delta is sent whole, and only then does the plan's frontier advance. |
| Encoding a whole result | One slice per poll, while the plan is paused. | The result cannot change, and a paused plan with new records is pending. |

Rejected by reasoning, and not built:

- A thread for encoding. Stored rows have non-atomic reference counts, and the simulation could not replay it.
- A queue of unencoded deltas in the engine. It needs its own frontier per plan, and every later event of the view must
  wait behind it.
- Restarting an encoding when the result changes, instead of pausing. A view that changes often would never finish.

The simulation and the differential tests have small results, which would never reach a second slice. The slice length is
therefore a field of `Limits`. It is 2 in the dataflow's tests, 3 in the differential tests, and 1, 3 or 1,024 per engine in
the simulation. 900 seeds passed with it.

## Measurements

`cargo bench -p livejoin --bench isolation`, with temporary code that recorded the thread's CPU time in every poll and every
read of a link. Each cell is the longest such step of a run in milliseconds, as the median and range over the runs, at load
averages of 50 to 70. "Unsliced" is nearly the same build with an unreachable slice length (3 runs); "sliced" has 6 runs.

| Case | Engine, unsliced | Engine, sliced | Gateway, sliced |
| --- | ---: | ---: | ---: |
| First result of 100,000 rows | 347 (296 to 390) | 18 (13 to 104) | 15 (3 to 64) |
| Join refused at 4,000,000 rows | 53 (48 to 68) | 29 (6 to 107) | below 1 |
| Transaction of 100,000 rows, under a `LIMIT` | 49 (33 to 56) | 28 (8 to 39) | below 1 |
| Transaction of 100,000 rows, all in the result | 211 (204 to 316) | 42 (16 to 57) | 4 (4 to 8) |

The goal is met by the best run of every case, but by the median of only the first. Every run does the same work on a
new tenant, so the processes keep growing. In a profile of one execution, the only function that dominated any 15 ms of the
engine's samples was the kernel's zeroing of new pages, in stretches of up to about 200 ms. That it explains each slow step is an
inference. Slicing cannot remove it where one message or one growing vector touches megabytes.

The first version consolidated a scan's output in the poll that produced it. The longest poll for a first result was then
28 to 70 ms in six runs, so consolidation now takes a turn of its own. The gateway was left alone: its best runs copy the
result in 3 to 4 ms.

Not done: results in several frames, reading one key's rows in slices, and slicing `evaluate_at` with the difference of
a resume. The benchmark has no case for a resume, for wide rows, or for a large update or delete of stored rows.

## Resumes from the log

A resume older than the history in memory reads its inputs from the log, eight reads at a time, and each distinct version
took its own read. The log reports the position of a stream's last change at or below the version read. The newest waiting
version is now read first, and serves every waiting version from that position on. This helps where inputs changed rarely
among the waiting versions, and not where they changed between every two. The simulation checks the answers of these
resumes; the gain in recovery time was not measured.
