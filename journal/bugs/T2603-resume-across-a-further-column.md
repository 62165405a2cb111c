# T2603: a resume from before a further column loaded its whole input

**Found by** an independent model that tested resumes in large partitions.

**Symptom.** A deploy made one query read a further column. Resumes of an unchanged point query from before it took 6 to 12 s with 2M rows in the partition, and 11 to 20 s with 3M, on a heavily loaded machine.

**Cause.** The [replacement](../further-columns.md#design) of a base dropped all earlier bases, so the log had to send every row as of the resume's position. A resume at another position then waited for a second such load.

**Fix.** The store keeps the replaced bases of the 16 largest inputs for the retention of old bases (`crates/store/src/replaced_bases.rs`). A resume from before the replacement whose plan
needs only their columns and indexes starts from one of them, and reads only the later changes from the log.

**Result.** With 2M rows the resumes took 0.5 to 1.2 s, in one run of a debug build on a shared machine. In the simulation, on a slow link, one took under 2 s instead of 9.9 s.

**Rejected.** One load for all later positions would only have halved the worst case.

**Cost.** Those inputs take their previous disk space for 330 s more. A full disk frees it, and [a replacement then continues](T3601-replaced-bases-fill-the-disk.md).

**What remains.** The log still sends all rows after a restart of the engine, for a smaller input, and for a position before the previous replacement.
An independent test measured 31 s for such a resume at 20 Mbit/s.

**Test.** `read_only_the_changes_for_a_resume_from_before_a_further_column` in `crates/simulation`.
The expected failure `read_only_the_changes_for_a_resume_from_before_a_further_column_after_a_restart` covers the first of the remaining cases.
