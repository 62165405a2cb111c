# N265: one busy stream stops commits on disks that are 41% full

**Found by** an independent model that tested the fix of [N103](N103-full-disks-never-compact.md), which caused it.

**Symptom.** 10 MB of one team's rows were overwritten at 9 MB/s. On disks above the documented size, commits waited for a third of each retention period.

**Cause.** The reserve held a copy of the whole stream, with all its retained changes, although a merge writes only the rows at the horizon.

**Fix.** It holds the stream's examined rows and a quarter of its other parts. At low space a merge is due once an eighth has expired.

In the reproduction no commit waits 2 s any longer, but the three servers still logged 10 brief refusals in 70 s.

**Test.** `disk_space::keep_committing_while_the_retained_changes_of_one_stream_take_half_of_the_disks` in `crates/primary`.

**Second fix.** The reserve was then an estimate from the rows at the horizon. If a stream's rows grew by over a quarter of the disk, and overwrites filled the rest
within one retention period, its merge never fitted. A server now scans such a stream at the head, once the free space is below 1.5 times its size, and reserves the
rows that it finds. That only withholds commits. The test is `continue_after_overwrites_of_a_stream_that_was_loaded_within_the_retention`, with 38% of
the disks. With 43% it fails, as in [N103](N103-full-disks-never-compact.md). Two variants failed with 33%: see [N670](N670-compressible-overwrites.md).

**Closed** with N103 by [merges that free their input](../incremental-merges.md). The scans and the estimate are deleted.

**Cost.** On a nearly full disk, one scan of a large stream each time that it grows by a sixteenth.
