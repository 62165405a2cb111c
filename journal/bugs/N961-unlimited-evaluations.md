# N961: the resumes of recent tokens aborted both engines

**Found by** an independent model that tested resumes under a memory limit.

**Symptom.** 150 tabs with tokens of different versions reconnected together, to 30 views with 2 MB of operator state each. Engines at half of their budget of 512 MiB failed to allocate memory.

**Cause.** Every resume within the history started its evaluation at once, and each has the operator state of a whole view. `76a3214` evaluated one at a time.

**Fix.** At most 32 evaluations run at a time, and 4 from 65% of the budget. A tenant gets [half of what the others leave](N1000-two-tenants-take-all-evaluations.md). The other resumes wait like any blocked fetch.

**Test.** `limit_the_concurrent_evaluations_of_all_tenants_and_of_each` in `crates/engine`. On real processes all 150 tabs resume, and the engines peak at 413 MiB.

**Cost.** Many tenants with long evaluations delay the resumes of others. From 65% of the budget, a takeover finishes its resumes more slowly.

**Before the redesign.** The limit counts evaluations, not bytes, so 32 of very large views can exceed the budget.
Expected failure: `resume_many_expensive_views_within_resume_bytes_max` in `crates/simulation`.

**Closed** by [one mechanism for resumes](../resumes-with-as-of.md), which has no limit on rows and admits evaluations by their bytes. The expected failure is now a test.
