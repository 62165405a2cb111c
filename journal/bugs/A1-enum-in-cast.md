# A1: running engines kept an old enum

**Found by** an independent model that tested the engine.

**Symptom.** A deploy changed an enum that a query named only in a cast. Running engines kept the old labels, and a restarted
one gave other rows at the same version.

**Cause.** Engines kept a compiled plan while its fingerprint was unchanged, and the fingerprint omitted the types in
expressions.

**Fix.** `953ba5e` added `Query::plan_revision`, which covers the labels of each enum that a query reads or names. Engines
rebuild the views when it changes.

**Tests.** `change_the_plan_revision_only_with_the_types_that_a_query_uses` in `sql`.

**Cost.** Those views are evaluated again at such a deploy.
