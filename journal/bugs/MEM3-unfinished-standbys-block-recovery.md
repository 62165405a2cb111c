# MEM3: unfinished standbys kept resumes from ever finishing

**Found by** an independent model that tested the limits under stress.

**Symptom.** After a restart of both engines, whose views fit 70% of their pools, half of the tabs stayed stale for good. U37, in which tabs of 64 MiB engines were stale for 130 s, showed the same wait.

**Cause.** Only standbys with a result were dropped at 75%. Unfinished ones filled the pool to 90%, where the reads of resumes stopped too. A resume waited for memory without a deadline.

**Fix.** Every standby is dropped at 75%, and hydrates after resumes and first results. Every wait for memory ends after 2.3 s, also that of a past result. The gateway tries the other
replica, and then ends only the refused subscriptions. [The design](../memory-admission.md) has the rules.

**Test.** `answer_every_request_at_a_full_pool_and_recover_afterwards` in `crates/livejoin`; `refuse_a_resume_at_the_memory_budget_within_five_seconds` in `crates/simulation`.

**Cost.** A resume can end with `unavailable`, where it used to wait. The other subscriptions of its view on that gateway fetch once more.
