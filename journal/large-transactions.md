# A transaction of a million rows

## Problem

The simulated primary admitted 250,000 rows and 64 MiB, less than a real import. An oversized WebSocket message got 400
instead of 413. The aim was 1,000,000 rows and 256 MiB, with other tenants delayed by at most 2 s, and if possible 500 ms.
One ordered log cannot let them overtake a commit that has its position.

## Measurements

Release builds, three log servers on one disk, a 32-vCPU virtual machine shared with other work. The figure is the longest
acknowledgement of another tenant's one-row commit while 1,000,000 rows and 254 MiB are loaded.

| Build | `cargo bench -p livejoin --bench isolation`: median (worst) of 3 | A client loop against `livejoin up`, builds alternating, 6 runs each |
| --- | --- | --- |
| Only the limits raised | 2,155 (5,240) ms, at a load average of 10 | 0.96 to 2.39 s |
| With early parts and the key check | 609 (1,029) ms, at a load average of 46 | 0.62 to 1.40 s |

The two changes were built together, so their separate gains are not measured. The profile of the first build bounds them:

- 26% of the primary's samples were the kernel zeroing new pages for the state machine. The open group grew to 256 MiB by
  doubling, and sealing copied it once more. Replication started only after that.
- 10% were the write set's index of keys, one cache miss per row.

## Decisions

- **Early parts.** While a commit is incomplete, the writer turns every 2 MiB into parts and sends them. The group's buffer
  stays small, and replication overlaps with the apply. Parts are taken only at a mean size of 8 KiB, since a commit spread
  over 10,000 streams would otherwise make one part per row. Whether a server has stored a record is now derived from its
  link's cursor. A flag that an acknowledgement sets would miss those that precede the seal.
- **Distinct keys** are established on the thread that parses. The executor then builds no index.
- **A capacity for large requests.** The semaphore is first in, first out, so a large request that waited for capacity would
  have stopped all small ones behind it.
- **Parsing keeps at most 1,000,001 operations.** A body of 512 MiB with tiny rows would otherwise take about 10 GB before the
  count is checked.

## Not built

- Sealing first and applying the rows afterwards overlaps the same work. But a writer that is fenced meanwhile would have rows
  behind the committed state, which the undo log cannot repair.
- Faulting in the parts' memory on the parsing thread. Each log server faults in twice as much at the same time.
- Storing the parts before the commit has a position, so that others could overtake it. Changes and parts contain their position
  and record index, so that needs a new log format. It is the way to get reliably below 500 ms.

A wrong guess: the disk was expected to be the limit. It wrote the three copies, 768 MiB, in 0.47 s. New memory cost more, and
varied most: the first import into a new cluster once delayed the others by 6.3 s in the first build.
