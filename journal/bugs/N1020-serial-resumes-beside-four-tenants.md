# N1020: beside four tenants' long evaluations, a further tenant resumes one view at a time

**Found by** an independent model that tested the fix of [N1003](N1003-serial-resumes-beside-a-large-tenant.md). The limit of [N961](N961-unlimited-evaluations.md) causes it.

**Symptom.** Four tenants, 80 ms apart, each resumed 24 tabs of an aggregate over 200,000 rows. A fifth's 2,000 resumes of 10 rows took 17 to 29 s, and 0.7 s without the limit.

**Cause.** The four hold 30 of the 32 evaluations, which leaves the fifth one at a time.

**Before the redesign.** No fix was tried. Views with little operator state could be exempt from the limit. The limit stays, because without it both engines abort.

**Test.** The expected failure `resume_many_cheap_views_beside_the_expensive_resumes_of_four_tenants` in `crates/simulation`.

**Closed** by [one mechanism for resumes](../resumes-with-as-of.md), which has no limit on rows and admits evaluations by their bytes. The expected failure is now a test.
