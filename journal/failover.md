# Failovers in quick succession

## Problem

In the [promise check](promise-check.md), two requested failovers in a row stopped commits for 3 to 5 s, and the backlog then
made deliveries late. One failover took 0.5 s. The primaries' logs of a local reproduction showed the first two causes, and the code the others.

1. A primary that stepped down requested no epoch for 5 s, so that the standby would get it. After a second failover, or a
   crash of the successor, nobody was a candidate for the rest of that time.
2. The standby and the active role had separate undo logs, and each started empty. A fork below the position of the last
   failover made both primaries reload every busy stream, which took 4 to 11 s. The recorder often requests such a fork.
3. A primary kept its epoch while it reloaded, even if the other one could have served.
4. A primary stepped down by closing its links, which leaves 0.3 s of its lease.

## Changes

| Change | Gain by itself |
| --- | --- |
| The former primary competes again as soon as the log reports a newer epoch, or after 0.5 s | In simulated time, a second failover, or a crash of the successor, no longer waits 4.6 s |
| The replica owns one undo log in both roles | No reload. Without the first change, the simulated wait stayed at 4.6 s |
| A primary that has to reload releases its epoch | In a test that withholds loads, the other one is active within 0.15 s instead of never |
| A heartbeat without an epoch ends the lease | 0.3 s per failover: the first row below |

The table has the longest time without a new commit, in seconds, from sampling both primaries' `committed_position` every 10 ms
during `livejoin bench --scale 0.25 --history-scale 0.25 --tab-share 0.01 --worker-count 6` (15,000 commits/s, 17M rows). It includes
the writers' reconnection, with retries 50 ms apart. The first two columns alternated, at a load average of 50 to 100 on 32 vCPUs. The last
ran afterwards, at 30 to 50, and includes other crates' changes of the same period. All nine runs passed the benchmark's checks.

| Faults | Before | First version | After |
| --- | --- | --- | --- |
| `failover:1s` | 0.48, 0.53, 0.59 | 0.26, 0.37, 0.22 | 0.17, 0.16, 0.17 |
| Two of them, 1 s apart | 8.0, 8.3, 6.2 | 0.28, 0.33, 0.31 | 0.19, 0.21, 0.18 |
| `failover:1s`, and `rewind:2s` 1 s later | 11.7, 10.5, 8.8 | 0.20, 0.34, 0.44 | 0.20, 0.16, 0.21 |
| Failovers with lags of 1, 0 and 2 s, 0.2 s apart | 14.4, 16.9, 17.6 | 0.52, 1.06, 1.23 | 0.23, 0.31, 0.23 |
| The successor is killed 1 s after a failover | 4.4, 4.2, 4.2 | 0.44, 0.46, 0.48 | 0.38, 0.40, 0.40 |
| The successor is paused for 6 s, 1 s after a failover | 5.2, 5.2, 5.2 | 5.2, 5.2, 5.1 | 5.2, 5.2, 5.2 |

The first version took a record of the successor as the evidence of a takeover. A successor that stepped down before writing
one left both primaries waiting for the 0.5 s.

The last row measures the client. The standby is active 1 s after the pause begins, but the benchmark's writers wait 3 s for an
acknowledgement, and then 2 s for a status from the same paused primary.

`match_a_map_through_changes_undo_and_cleared_streams` now records before-images as the primary does, compressed. They no longer
reached its undo budget of 1 MiB, so that is now 768 KiB, and the test still requires a trim.

## Not built

- **A shorter fixed delay alone** would leave the reloads, which took longer than the delay.
- **A new message to release the epoch** would change the link protocol's version, which rules out a rolling upgrade.
- **Serving until a standby is ready.** Primaries do not know of each other, so the log would have to report candidates. Without
  a loaded standby, a failover now costs 0.5 s. A standby that is loaded but behind still gets the epoch, and commits wait while it catches up.
