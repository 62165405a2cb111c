# N683: the copy of a large, busy table resets unchanged queries

**Found by** an independent model that tested the memory limits, after the fix of [N522](N522-copy-resets-connected-tabs.md).

**Symptom.** With PostgreSQL, a table of 200 MB got 1 MB/s of updates for 45 s, and a deploy then read a further column. In two of four runs, all 20
connected tabs of an unchanged query got an `expired` reset.

**Cause.** The switch to the copy discards the history in memory, so the resume starts from the newest base, which is up to 135 s old. Above 32 MiB of
changes since then, the reader loads all rows, and those exceed the limit of 128 MiB.

**Before the redesign.** Open; no fix has been attempted. A higher limit on changes would only move the threshold. The engine should merge an input's history before it retires its bases.

**Test.** The expected failure `resume_across_the_copy_of_a_table_with_many_unmerged_changes` in `crates/simulation`.

**Closed** by [one mechanism for resumes](../resumes-with-as-of.md), which has no limit on rows and admits evaluations by their bytes. The expected failure is now a test.
