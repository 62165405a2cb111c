# Partial state that is exact at a version

## Problem

Engines held every row twice: 88 GiB at peak, of which no view showed 78%. Data beyond an engine's memory was a crash loop.

## The unit that is in memory

| Option | Judgment |
| --- | --- |
| Whole streams | Not built. Cold rows share their streams with viewed ones, so it saves only the second replica, and a failover then has to load everything |
| Every read goes to a multi-version store | Not built. Each change of a joined row would read the disk, and the operators would lose their shared rows |
| **Keys and ranges of an index, filled on demand into the existing arrangement** | Chosen. A watched key keeps today's operators and speed |

## Changes without old rows

A part has no before-images. Three ways to deal with that:

1. Read the old row for each change. That is about 30,000 reads per second and engine at peak, on the second replica too.
2. Ship old index keys in parts. It changes the log's format, and makes the writer depend on the engines' indexes.
3. **Do nothing until a read needs the row.** If the old row is not in memory, it is in no filled range, so no operator has
   it, and the update can pass as an insert. A later fill finds the row in the base and writes it into that update.

The third needs the base to be no newer than the history. So the changes to merge are exactly those that leave the
history, and a key that was just read is exact at every cursor. That avoids a "valid from" version per key, and with it
the trap of differential-dataflow's issue 801, where missing history reads as no change.

A rewind needs old rows for its inverse. Representing "the base's row" as a value inside the history fails once a merge
cuts between a discarded update and its inverse. Rewinds are rare, so one first reads the old rows by primary key, and waits
in the backlog meanwhile.

## Eviction

Reference counts per key would add a hash lookup to every left row that a join gains or loses. A clock sweep asks the
operators instead, which already index their rows by key hash. A key that was read since the last sweep gets a second
chance, which also keeps a key between its read and its use. Exactness does not depend on that: a join requires its keys
again in the step that starts to watch them.

A giant key always has a recent page, so its ranges are cut to those of the open pages regardless.

## What the disk cost at first

One run of 160 s at scale 1 with all rows, on layout A at `ba910bc`, in which the 12 engines had three configurations. So they
shared the machines, their neighbors and the load. Each row has the mean and the range of 4 engines.

| Engines | Cores each | Peak resident GiB each |
| --- | --- | --- |
| `--in-memory` | 0.47 (0.40 to 0.52) | 7.2 (6.9 to 7.5) |
| On disk | 0.86 (0.70 to 0.96) | 3.0 (2.8 to 3.1) |
| On disk, `MIMALLOC_PURGE_DELAY=-1` | 0.76 (0.73 to 0.78) | 3.0 (3.0 to 3.2) |

The disk saves 59% of the memory and costs 85% more CPU time, which is far more than was expected. Merges are 14% of an engine's time,
and reads 7%. The rest is on the engine's thread, in a flat profile: applying changes 6% (half of it in the lookups of changed keys,
which are not prefetched), eviction 3%, copying changes for merges 2%, the allocator 8%.

Evicted rows return to the kernel, which splits huge pages: 55% of an engine's memory was in them. Never purging gains about 12%, within
the spread of the engines. It is not the default, because the memory budget reads the resident size, which would then never fall.

At scale 0.04 the memory fell only from 4.1 to 3.5 GiB. The history and the caches took about 0.9 GiB per engine at any scale.
[The next entry](disk-cost.md) says what has been done about both.

## Known costs

- An aggregate or a search keeps every row that it has read in memory while its view is open, because an update must find
  its old row. A page would need only its own rows.
- A miss blocks its plan instance, not only the new view, for one round of reads per join level.
