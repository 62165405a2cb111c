# N742: one tenant's old resumes block those of the others

**Found by** an independent model that tested resumes.

**Symptom.** One tenant resumed 16 views of 0.5 s each, with tokens of 100 s. Another tenant's resume of one row of another table took 12.7 s.

**Cause.** Only the oldest runnable read was evaluated, until all its requests were done.

**Fix.** The runnable reads are evaluated in round-robin order.

**Test.** `evaluate_runnable_reads_in_round_robin_order` in `crates/engine`.

**Still open.** The requests of one read run in the order of their positions, and reads start in arrival order, whatever their tenants.
Expected failure: `alternate_between_the_tenants_of_one_read`.
