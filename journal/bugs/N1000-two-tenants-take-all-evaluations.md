# N1000: two tenants took all evaluations, and the resumes of others waited

**Found by** an independent model that tested the fix of [N961](N961-unlimited-evaluations.md), which caused it.

**Symptom.** Two tenants each resumed 40 tabs of an aggregate over 200,000 rows. A third tenant's resume of 10 rows took 11 s instead of 0.05 s.

**Cause.** A tenant got half of the 32 concurrent evaluations. They run in turns, so none ended much before all did.

**Fix.** A tenant gets half of those that the other tenants leave. The first fix caused [N1003](N1003-serial-resumes-beside-a-large-tenant.md). A smaller share per tenant was rejected, because it lowers the rate of one large tenant's resumes.

**Test.** `leave_evaluations_to_further_tenants` in `crates/engine`.

**Cost.** None.

**Before the redesign.** Long evaluations of six tenants that start one after another, or of three from 65% of the memory budget, take all of them. Admitting every tenant's first would bring N961 back.
Expected failure: `resume_a_cheap_view_beside_the_expensive_resumes_of_six_tenants` in `crates/simulation`.

**Closed** by [one mechanism for resumes](../resumes-with-as-of.md), which has no limit on rows and admits evaluations by their bytes. The expected failure is now a test.
