# Merges that free their input as they proceed

## Problem

A snapshot counted only with all its segments, so a merge needed space for a second copy of its stream. The reserve had to predict that size, and five fixes
added four estimators: a quarter of the changes, a scan at the head, a sample of keys, and a file that kept their results. Four bugs remained
([N103](bugs/N103-full-disks-never-compact.md), [N811](bugs/N811-row-scan-stops-commits.md), [N942](bugs/N942-compressible-rows-are-scanned.md),
[N943](bugs/N943-one-server-misses-its-merge.md)). No estimate helps once the rows exceed the free space.

The least that a merge needs is the output of one job, and then the space to relocate one file.

## Options

| Option | Judgment |
| --- | --- |
| Snapshots in buckets of key hashes, merged one at a time | Parts die only after the last bucket, so the rows of a loaded stream still exist twice. Each bucket reads all parts, and every reader of a snapshot gets several positions. Not built |
| Remove superseded changes from blocks in place | Needs no new format, but alters parts that records name by checksum. A peer's unaltered copy could revive a deleted row. Not built |
| Relabel the old segments after each job | Their headers are in immutable files. Not built |
| Resume an interrupted merge under its old id | After a damaged journal, two different segments could have one id. Not built |
| A manifest after each job | Chosen |

A merge already read its input in a usable order: the old segments, then the parts. What it has written plus what it has not read is a snapshot
of an earlier record, exact from the horizon on. A snapshot's header already had a record and a version, and loads already refused versions below the latter.
So scans, fetches and the messages between servers are unchanged, and a copy only relabels the segments. `crates/log/src/storage/manifest.rs` has the argument.

## The changes

| Change | What it gains by itself |
| --- | --- |
| Manifests | The four expected failures need it or the deletion that it allows |
| Merges are suspended between jobs, and follow relocations | Dead blocks in files that other streams share can be reclaimed during a merge |
| One merge per size class, in turns | Replaces `stream-statistics`: the first scan of a large stream after a start no longer keeps busy small streams from being merged |
| Thresholds follow the available space | Replaces the rule for the last 40 MiB, which on a large disk came too late for a long merge |
| A full server fetches missing parts only as they fit | With five servers the busiest one filled its reserve by repairs and exited in 5 of 10 seeds of `continue_when_the_live_rows_on_full_disks_exceed_the_reserve`, and now in 0 of 40. The larger reserve had hidden that |

The first four were not measured separately.

## Results

Three servers on disks of 700 MiB in memory, with a retention of 5 s, on three cores of a shared machine. One stream of incompressible rows of 10 kB is loaded, and random rows are then
overwritten as fast as commits are admitted. An engine checks the sums of the rows at the end. One run each.

| Rows' share of the disks | Before | After |
| --- | --- | --- |
| 60% | Commits stop for good after 220 MB, and one server exits | 25 MB/s; the longest wait is 4.7 s |
| 80% | Not run | 4.8 MB/s; 6.4 s |
| 70%, with 15 kills of one or all servers in 50 s, and a retention of 3 s | Not run | 17 MB/s; 3.6 s |

The waits are those for the retention: the disks hold 5 s of changes only up to about those rates.

A rolling upgrade from `540a432`, a rollback, a second upgrade and `finalize-upgrade` ran under overwrites of 10 MB/s with rows of 30% of the disks. No commit waited over 0.3 s, no file had
format 5 before the finalization, and the sums were right.

With ample space: 300,000 rows of 500 bytes in one stream, then 600 commits of 1,000 overwrites at 25 per second, and a restart of the primary, which loads the stream.
Nine alternating pairs on three cores and a disk that other builds kept busy, at load averages of 55 to 126. Medians and ranges:

| | Before | After |
| --- | --- | --- |
| Bytes that compaction writes per server | 670 MB | 670 MB |
| CPU time of the three servers for the overwrites | 15.3 s (13.5 to 19.9) | 17.6 s (15.0 to 19.1) |
| Commit latency, median | 16 ms | 18 ms |
| Commit latency, 99th percentile | 41 ms (32 to 143) | 79 ms (38 to 131) |
| CPU time of the servers for the load | 0.29 s | 0.25 s |

The ranges overlap, but the 99th percentile was higher in seven pairs. Files are now removed while a merge still writes, which may delay the journal's fsync. That was not traced, and needs an idle machine.

## What failed

- The first version looked for the finished snapshot only among staged segments, which the manifests had adopted. Every answer was right, so the fault
  simulation passed, but the last job freed nothing and the merge repeated. `keep_exact_rows_after_every_job_of_interrupted_merges` now checks that it ends.
- Pausing a repair only before its request was not enough, since one answer took the whole reserve: 17 of 30 seeds still failed.
- On a nearly full disk each job waited for the next tick, because it needs a new measurement of the free space. The measurement now starts it.
- Merges alone did not suffice: disks that work at 60% also need [copies](bugs/L15-no-space-for-a-copied-snapshot.md) without a second snapshot.

## Costs, and what stands in the way

- Only cluster version 13 writes manifests. Until `finalize-upgrade` the reserve keeps the simplest estimate (the examined rows and half of the rest), and a stream that was loaded within the retention
  to over a third of the disks and is then overwritten can stop commits again, as before the second fix of [N265](bugs/N265-reserve-counts-retained-changes.md).
- The reserve has a sixteenth of all data, where it had a sixteenth of the busy streams.
- Each start reads the streams that were loaded and never rewritten once more.
- A merge rewrites all rows of its stream to free its garbage. So the rate of overwrites that the log can take falls with the space beyond the rows.
- A load keeps the files that it started with. If a merge then fills the disk, the load is aborted and repeated.
- A copy sends one file at a time, and the next once the peer has written it. With the simulation's smallest files and slowest disks, a rebuild of 626 kB so took 25 s in one seed, above its limit of 20 s.
