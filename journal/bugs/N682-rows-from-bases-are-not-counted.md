# N682: the rows that resumes read from bases aborted both engines

**Found by** an independent model that tested the memory limits.

**Symptom.** One tab had eight aggregates over a table of 50 MB, each joined to another table. After a deploy that read a further column, engines with a
budget of 512 MiB failed to allocate memory.

**Cause.** Each set of inputs has its own read, with its own copy of the rows. The limit of [N523](N523-resumes-exceed-the-budget.md) counted only bytes from the log,
so eight reads from bases ran at once.

**First attempt.** Rows from bases counted toward the shared limit, above which all reads but the oldest are cancelled and repeated. The oldest still held a second
copy of its views' rows, and the case with the built-in primary still aborted both engines.

**Fix.** A view is hydrated before its resume is read, so the live dataflow holds most rows of the base. The read now references a live row if the columns and index
entries that its plans use are equal. Eviction would not have helped, since a join keeps its left rows.

Indexes, operator state and changed rows are still allocated twice. So from 80% of the budget, a read is cancelled once it has added a quarter of the limit of resumes.
It is repeated for its remaining requests. A request that has used that memory by itself gets an `expired` reset.

**Test.** `share_only_the_rows_of_another_dataflow_whose_used_columns_are_equal` in `crates/dataflow`; `repeat_the_reads_whose_rows_from_bases_exceed_resume_bytes_max_together`
and `refuse_only_the_resume_whose_rows_from_bases_exceed_the_memory_budget` in `crates/engine`. On real processes, both cases resume without a reset, and peak at 406 to 431 MiB.

**Cost.** Large resumes run one after the other, and later resumes wait for them. Each row from a base costs one lookup per input of its plans, and a comparison.
At the memory budget, a large resume can be reset.

**Before the redesign.** The reset at the budget breaks the promise of a resume within 5 minutes. Its expected failure is `resume_from_a_base_at_the_memory_budget` in `crates/simulation`.

**Closed** by [one mechanism for resumes](../resumes-with-as-of.md), which has no limit on rows and admits evaluations by their bytes. The expected failure is now a test.
