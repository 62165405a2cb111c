# N670: disks whose rows take a third still filled for good

**Found by** an independent model that tested the second fix of [N265](N265-reserve-counts-retained-changes.md).

**Symptom.** 264 MB of rows were loaded on disks of 800 MB, and 200 of them were overwritten. Commits stopped, and no space returned. That took
overwrites that compress 4:1, or, in 2 of 5 runs, incompressible ones at 25 to 40 MB/s. Nothing was lost.

**Causes.**

1. The measurement assumed that the rows compress as well as the whole stream, so the reserve was too small for their merge.
2. A merge made the same assumption when it looked for garbage. It overlooked incompressible overwrites beside compressible rows.
3. While a measurement was due or ran, the reserve followed the previous one, and fast commits used the space.
4. Between two reports, the leader lowers its estimate of a peer's space by its own use. That stopped once its own available space was 0.

**Fix.** Both scans compress the rows that they count, and garbage also counts by its share of the stored bytes. Until a measurement ends, the reserve
holds the measured rows and all newer bytes, unless those rows already exceed the free space. The leader counts its own use below 0 too.

**Why it is safe.** Each change withholds a commit, or starts an existing rewrite earlier.

**Failed attempt.** The fix of the first three causes alone failed with fast overwrites between the inserts. That showed the fourth.

**Rejected.** Judging garbage only by compressed sizes: the headers of small parts would make a bulk load look like garbage. Discarding a measurement at
each merge, as before: the whole stream would then be reserved after each, as in N265.

**Tests.** `continue_after_compressible_overwrites_of_incompressible_rows`, `continue_after_incompressible_overwrites_of_compressible_rows` and
`continue_after_overwrites_that_are_faster_than_the_measurement_of_the_rows` in `crates/primary`. Scans are too fast there for the third cause,
which only the unit test `reserve_the_unmeasured_bytes_while_the_measured_rows_fit` covers. Without that part, real servers on busy cores
stopped commits at 249 to 273 MB of free space, and with it at 366 to 371 MB (three runs each).

**Cost.** A scan that writes nothing now compresses its rows. Commits can wait for a scan of a stream that is about as large as the free space, or
larger: once after a restart, and when its rows reach that size. That can exceed 10 s: see [N811](N811-row-scan-stops-commits.md).

**Superseded** by [merges that free their input](../incremental-merges.md). The reserve no longer depends on the rows. The three tests in `crates/primary` are unchanged.
