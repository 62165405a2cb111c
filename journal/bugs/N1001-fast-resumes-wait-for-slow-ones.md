# N1001: a tenant's fast resumes wait for its slow ones

**Found by** an independent model that tested the fix of [N961](N961-unlimited-evaluations.md), which caused it.

**Symptom.** 20 tabs resumed an aggregate over 400,000 rows from different versions. The same tenant's resume of 10 rows took 13 s instead of 0.16 s.

**Cause.** Evaluations are admitted regardless of their cost. A tenant's 16 run in turns, so none ends much before all do.

**Before the redesign.** No fix was tried. The limit stays, since engines aborted without it. Views with little measured work could be admitted outside it.

**Test.** The expected failure `resume_a_cheap_view_beside_the_expensive_resumes_of_its_tenant` in `crates/simulation`.

**Closed** by [one mechanism for resumes](../resumes-with-as-of.md), which has no limit on rows and admits evaluations by their bytes. The expected failure is now a test.
