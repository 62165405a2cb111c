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

## Left alone

- **Evaluating a changed view once,** at its resume version, and replaying the lane from there. About 4% of the views change during a restart, and their second evaluation finds its rows in memory.
- **Journaling the catch-up.** After a second crash within 135 s, an engine fetches the changes since the first one from the log.
