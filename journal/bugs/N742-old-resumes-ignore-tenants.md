# N742: one tenant's old resumes block those of the others

**Found by** an independent model that tested resumes.

**Symptom.** One tenant resumed 16 views of 0.5 s each, with tokens of 100 s. Another tenant's resume of one row of another table took 12.7 s.

**Cause.** Only the oldest runnable read is evaluated, until all its requests are done.

**Failed attempt.** Evaluating the runnable reads in round-robin order cut that wait to 0.5 s, but [aborted engines](N810-round-robin-resumes-abort.md).

**Fix.** Reads alternate only between their requests. A read keeps its turn until its evaluation has ended and its operator state is freed, so no more state exists at a time
than before. The next read is the one whose next tenant has waited longest. From 65% of the memory budget, the oldest read runs first, as before.

**Result.** Beside 16 views of 0.5 s each, the other tenant's resume took 0.2 to 2 s instead of 2.7 to 4.4 s. Each wait for its disk gives the other read a turn.

**Tests.** `alternate_between_the_reads_of_tenants` and `alternate_between_reads_only_while_none_has_operator_state` in `crates/engine`.

**Cost.** A read that waits for its turn keeps its rows, within the common limit of reads.

**Before the redesign.** The requests of one read run in the order of their positions, and at most eight reads start, in arrival order, whatever their tenants.
Expected failure: `resume_a_cheap_view_from_before_the_history_beside_another_tenant` in `crates/simulation`.

**Closed** by [one mechanism for resumes](../resumes-with-as-of.md), which has no limit on rows and admits evaluations by their bytes. The expected failure is now a test.
