# N943: one of three equal log disks fills while its peers compact

**Found by** an independent model that tested the second fix of [N811](N811-row-scan-stops-commits.md).

**Symptom.** One stream took 36 to 38.5% of disks of 700 MiB, and was overwritten as fast as commits were admitted. In 2 of 7 runs, one of them before that fix, one server stopped
merging, filled its disk and exited. Commits continued on the other two, and nothing was lost.

**Likely cause,** which was not traced on real servers. One server's merge does not fit once. Commits need only two servers with space, so its garbage grows, and the merge never fits again. That is
[N103](N103-full-disks-never-compact.md) on a single server.

**Why it stayed at first.** No fix was attempted. Waiting for that server would let one full disk stop all commits. Enlarge its disk, or replace its directory by an empty one.

**Test.** `keep_space_on_a_server_whose_merge_has_not_fitted_once` in `crates/primary` was the expected failure. It lowers one disk's capacity for a while.

**Closed** by [merges that free their input](../incremental-merges.md). A merge fits whatever the size of its stream. The test passes.
