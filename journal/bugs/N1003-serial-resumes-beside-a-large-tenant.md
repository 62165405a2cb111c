# N1003: beside one tenant's long evaluations, other tenants resumed one view at a time

**Found by** an independent model that tested the first fix of [N1000](N1000-two-tenants-take-all-evaluations.md), which caused it.

**Symptom.** While one tenant resumed 40 tabs of a large aggregate, another's 2,000 resumes of 10 rows took 17.8 s instead of 1.4 s.

**Cause.** That fix reserved half of the evaluations for tenants that had none. One tenant filled the other half, so every further tenant got one.

**Fix.** A tenant starts an evaluation while it has fewer than are free. Tenants that arrive one after another get 16, 8, 4, 2, 1 and 1, and the shares even out as evaluations end.

**Test.** `leave_evaluations_to_further_tenants` in `crates/engine`.

**Cost.** Six tenants instead of 17 can take all evaluations (N1000).
