# N742: one tenant's old resumes block those of the others

**Found by** an independent model that tested resumes.

**Symptom.** One tenant resumed 16 views of 0.5 s each, with tokens of 100 s. Another tenant's resume of one row of another table took 12.7 s.

**Cause.** Only the oldest runnable read is evaluated, until all its requests are done.

**Failed attempt.** Evaluating the runnable reads in round-robin order cut that wait to 0.5 s, but [aborted engines](N810-round-robin-resumes-abort.md).

**State.** Open. The requests of one read also run in the order of their positions, and reads start in arrival order, whatever their tenants.

**Test.** The expected failures are `alternate_between_the_reads_of_tenants` and `alternate_between_the_tenants_of_one_read` in `crates/engine`.
