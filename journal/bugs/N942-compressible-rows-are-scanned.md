# N942: a bulk load of compressible rows with a few updates still waits for scans

**Found by** an independent model that tested the second fix of [N811](N811-row-scan-stops-commits.md).

**Symptom.** Rows that compress 3:1 were loaded to 62% of disks of 700 MiB, and 3% of them were updated. From 44% on, commits stopped for up to 13 s at a time, as before that fix.

**Cause.** The sampling compares the uncompressed garbage with a sixteenth of the compressed stream. At a compression ratio of 3, that is about 2% of the rows.

**Why it stayed at first.** No fix was built. Scaling the garbage by the ratio of its stream or its block would overlook incompressible overwrites between compressible rows, which
[stops commits for good](N670-compressible-overwrites.md). A fix needs the compressed size of the sampled changes themselves.

**Test.** `keep_committing_during_a_bulk_load_of_compressible_rows_with_few_overwrites` in `crates/primary` was the expected failure.

**Closed** by [merges that free their input](../incremental-merges.md). The reserve no longer depends on the garbage, so nothing is sampled. The test passes.
