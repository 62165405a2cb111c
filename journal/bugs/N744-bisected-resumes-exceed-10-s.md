# N744: bisected resumes exceed 10 s

**Found by** an independent model that tested resumes.

**Symptom.** 60 tabs resumed with 600 MB of changes between their tokens, on a budget of 512 MiB and a loaded machine. The slowest took 12.9 s. In another run, 28 had no answer after 15 s.

**Cause.** The read is bisected until its changes fit the limit. The 20 resulting reads have one key, so they run one after the other.

**Before the redesign.** Open; no fix has been attempted. To run concurrently within the limit, reads would have to keep fewer changes.

**Test.** The expected failure `resume_within_10_s_across_more_changes_than_resume_bytes_max` in `crates/simulation`.

**Closed** by [one mechanism for resumes](../resumes-with-as-of.md), which has no limit on rows and admits evaluations by their bytes. The expected failure is now a test.
