# A restart of all engines

## Problem

At [full size](full-size.md), results were current 54 s after all engines had restarted from their disks. The limit is 1 s for the restart, plus one opening of each served view.
The engines had adopted every base, and still loaded 3,607 inputs, read 8,000 histories and received 25 GB from the log.

One machine shows the same, but only after minutes of load:

```sh
livejoin bench --scale 0.04 --engines 3 --duration 175 --fault 150s:kill:engine-0 --fault 150s:kill:engine-1 --fault 150s:kill:engine-2
```

| On four shared cores, one run each | Recovery | Whole loads | Histories | From the log | Written | CPU time of the engines |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| `540a432` | 17.4 s | 393 | 307 | 1,304 MB | 1,624 MB | 36.5 s |
| With the three changes below | 10.9 s | 0 | 0 | 3 MB | 17 MB | 20.6 s |

Opening the same tabs took 9.6 and 10.1 s in those runs, so what remains is the cost of a view.

## Causes

1. **Placement.** The first engine that became ready was given every partition, by itself and by the gateways.
2. **Resumes missed the history.** The catch-up of an input was one record. It left the history as a whole, and a passive input merged it after 1 s as a bulk write. Above
   4 MiB it went straight to the disk. Each time, the positions just before the crash were lost with it, and these are what resumes need.
3. **Bases are 90 to 135 s old,** and the log sends whole rows. At full size that is an estimated 7 GB from nine servers whose links carry 330 MB/s, so at least 2.4 s.

## Placement

`RestartingEngines` keeps a crashed engine in the placement of engines and gateways ([TIME6](bugs/TIME6-crash-makes-all-engines-unready.md)). A restarted process has no
earlier member list. It takes the engines that join within 5 s for restarting ones, and defers the partitions that its disk lacks.

Storing the member list in the manifest, or having the seeds gossip departed members, was rejected: each needs a format, and the disk already shows what the engine owned.

## The catch-up as many records

The changes since a base now enter the history in segments of 16 KiB that end with a commit. The byte limit then evicts the oldest of all inputs first, as it did before the crash.
A segment's version is that of a commit inside a record of the log. No plan starts there, and the log serves changes by position, so such a version can be a base's too.

## The journal

| Option | Judgment |
| --- | --- |
| A shorter history and earlier merges | Rewinds and stalled inputs need the history, and a merge's cost per change rises as it shrinks. Not built |
| Merge at once into a future base, to which the input switches later | As many merges, but the base would still be up to 45 s old, and the dataflow's invariants change. Not built |
| The log sends only the last change of each row, or only some columns | Work on the servers that all engines wait for, and the log knows no schema. Not built |
| A tail of changes per base, in the manifest | A manifest record per input and write, and rules for each reload and rewind. Not built |
| Files of self-describing intervals | Chosen |

An interval says which changes an input had between two versions of one log. That stays true whatever happens to the input, so writing needs no coordination with bases, and deleting
needs only an age. The reader checks each interval like a base, joins those without a gap, and returns them as if the log had sent them. Anything missing is fetched.

The engine's thread keeps a reference to each part for half a second. A store thread drops the unread columns and writes one file.

**A trap.** An empty base has no columns, so a process could adopt it for a query that reads more than the journal holds. Such a base gets the columns of its first interval.

**A wrong guess.** With the journal the log sent 3 MB, and still spent 1.3 s on it. A base's record index was a sample from up to 64 records earlier, so the log read the last block of each
idle stream to find nothing. The index is now exact if the base has the input's newest record.

**Its cost.** The thread took 2.2% of the engines' CPU time in one profile at scale 0.04 and 4.5% in another, partly for page faults, since it returns its free pages after each job. With reused
buffers it took 1.7%. These profiles come from a shared machine.

## On an idle machine

`restart-all-engines` with a shorter window, in three alternating pairs on 32 cores. `6705e12b` also has cheaper reads and first results, which the opening time shows.

| | `540a432` | `6705e12b` |
| --- | --- | --- |
| Recovery | 14.0, 25.2, 12.5 s | 10.0, 8.9, 8.5 s |
| Opening the same tabs | 10.8, 9.4, 11.6 s | 9.7, 7.9, 7.6 s |
| Whole loads | 0, 1,986, 1,986 | 0, 0, 0 |
| Histories | 1,652, 1,949, 1,945 | 95, 98, 117 |
| From the log | 2,074, 4,314, 2,454 MB | 154, 154, 180 MB |

The three event loops are then fully busy, at about 35,000 resumes per second in all. The goal of 4 s needs cheaper views. `6705e12b` also lets a view without a result move to an engine that is
still recovering. Before, the first replica to return kept all fetches for 2 s. The changes were not timed one by one.

## At full size

`6705e12b` took 40 s. The engines were ready after 2 to 4 s, 90% of the views were open after 20 s, and the rest was a tail on five engines. They loaded 142 inputs and read 320 histories.

| Finding | Change | Evidence |
| --- | --- | --- |
| A base that ends within the changes of a rewind has no proof | Recovery takes the newest base that has one, and the journal covers the rest | Five rewinds before a restart at scale 0.015: 24 loads before, and none after |
| Three engines of the tail wrote up to 135 MB per history. Probably their busiest input had gained over 4 MiB during the restart | The limit is 32 MiB | Not reproduced |
| Each group of resumes loaded that history again | A history stays for 5 s after its last use | A simulation counts the loads |

## Left alone

- **Evaluating a changed view once,** at its resume version, and replaying the lane from there. At full size 4% of the resumes needed a history, and their second evaluation finds its rows in memory.
- **Journaling the catch-up.** After a second crash within 135 s, an engine fetches the changes since the first one from the log.
- **Coarser updates while resumes wait.** At full size, the updates of reopened views took about half of each event loop. This is the largest cost that is known and not addressed.
- **Answering a resume without opening its view** if its partition has not changed. The engine would have to trust the handle, and must open the view soon anyway.
