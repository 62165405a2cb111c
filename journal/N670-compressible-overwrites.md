# N670: disks whose rows take a third still fill for good (open)

**Found by** an independent model that tested the second fix of [N265](N265-reserve-counts-retained-changes.md).

**Symptom.** 264 MB of rows were loaded on disks of 800 MB, and 200 of them were overwritten. Commits stopped, and no space returned. That took
overwrites that compress 4:1, or, in 2 of 5 runs, incompressible ones at 25 to 40 MB/s. Nothing was lost.

**Cause.** The measurement assumes that the rows compress as well as the whole stream, so the reserve is too small for their merge. For the fast
overwrites, the suspected cause is that commits continue while a measurement is due or runs.

**Fix.** None was built. The measurement could compress a sample of the rows, and the reserve could hold the whole stream until it is measured.

**Test.** The expected failure `continue_after_compressible_overwrites_of_incompressible_rows` in `crates/primary`.
