# T1001: a lane with half of its views closed frees little before a refusal

**Found by** an independent model that tested the fixes of T601 to T604. It was the remainder of [T603](T603-unused-capacity-stays.md).

**Symptom.** After a tenant closed 24 of 50 views on an engine of 256 MiB, 10 or 11 further views fit, against 27 if those were never opened.

**Cause.** The lane was rebuilt, but a rebuild output the retraction and the new rows of all its results at once. Its estimate counted only their values, and not the changes that hold them. So a rebuild of large results
of narrow rows exceeded the pool, by up to a quarter, and the engine refused the view that it was to make room for.

Two guesses were wrong: that tables which grow by doubling reach the same capacity again, and that no rebuild started. An attempt with views of one aggregate showed nothing, since those have no large result.

**Fix.** After it has replaced the operators, a rebuild evaluates its views in batches of about 16,384 result rows. The estimate is that of the lane's largest result, with its changes.
Discarding the output would need no copy at all, but would rely on the results being equal instead of comparing them.

| Views of one tenant on an engine of 256 MiB | Further views until the first refusal: before | After | If the closed ones were never opened |
| --- | --- | --- | --- |
| 26 of 43 stay, with 8,000 rows each | 1 | 27 | 26 to 30 |
| 26 of 50 stay, with 6,000 rows each | 13 | 41 | Not measured |

These are two or three runs of the first row and one of the second, with a debug build on a shared machine.

**Test.** `copy_only_a_few_results_at_a_time_during_a_rebuild` in `crates/dataflow`, whose seeded schedules have batches of 4 to 32 rows.

**Cost.** Rows that a rebuild has to read from the disk again are requested batch by batch.
