# N265: one busy stream stops commits on disks that are 41% full

**Found by** an independent model that tested the fix of [N103](N103-full-disks-never-compact.md), which caused it.

**Symptom.** 10 MB of one team's rows were overwritten at 9 MB/s. On disks above the documented size, commits waited for a third of each retention period.

**Cause.** The reserve held a copy of the whole stream, with all its retained changes, although a merge writes only the rows at the horizon.

**Fix.** It holds the stream's examined rows and a quarter of its other parts. At low space a merge is due once an eighth has expired.

In the reproduction no commit waits 2 s any longer, but the three servers still logged 10 brief refusals in 70 s.

**Test.** `disk_space::keep_committing_while_the_retained_changes_of_one_stream_take_half_of_the_disks` in `crates/primary`.

**Cost.** The reserve is now an estimate. If a stream's rows grow by more than about a quarter of the disk, and overwrites fill the rest, all within
one retention period, its merge does not fit and the disk must be enlarged.

**Expected failure** for what remains: `continue_after_overwrites_of_a_stream_that_takes_over_half_of_the_disks`.
