# Streams larger than a log server's memory

## Problem

A load decoded all parts of a stream, built a set of their keys, and encoded all rows before it sent one. A merge wrote one block,
and a copy built one file in memory. Ten million rows of about 50 bytes took 1.9 GiB to load and 3.4 GiB to merge.

## Options

| Option | Judgment |
| --- | --- |
| Sorted runs, as in an LSM tree | Parts within the retention must stay addressable by record, and after a bulk load that is the whole table. An unsorted path is needed anyway. Not built |
| Send the snapshot and all later changes, and let the reader apply them | No state in the server, but every reader and the backup format would have to handle overwrites and deletes. Not built |
| Several passes, each over a share of the keys | No temporary files, but quadratic reads. Not built |
| Spill only the keys, and keep one bit per change | Linear, and about 20 bytes of temporary disk per row. Chosen |

Changes are ranked by position, so blocks can be read in any order, and repeated parts need no care. A small stream takes the same
path with its parts read once and nothing spilled.

A snapshot became a list of blocks that may span files. Liveness is still derived from the files alone: segments count only once
all are present, and are otherwise dropped when no merge or copy runs. Copies and relocations use the same rule.

A stateless cursor for copies was considered and dropped, since compaction at the source invalidates it. The source keeps the
captured blocks instead, and waits for the peer after each file.

[The figures](../docs/internals/log.md#large-streams) are for all changes together; they were not measured separately.

## What failed

- The search for the newest changes sends no rows. At 50M rows on an overloaded machine it took over 30 s, and `livejoin backup`
  gave up. Each step now sends at least an empty chunk.
- A step first ended after reading 8 MiB, whatever it emitted. With the simulation's tiny steps, loads of streams with long
  histories then arrived faster than they completed. A step now reads up to four times what it may emit.
- In 2 of 7,500 seeds an engine was not ready 20 s after the last fault. It had restarted its loads again and again, and the server
  still took turns among 113 requests that nobody needed. A reader now cancels a request once it needs none of its streams.

## Left open

- A reader that leaves a server, even for 0.4 s of lag, starts an unfinished stream again from its first row.
- Every load repeats the search, and spills its own keys.
