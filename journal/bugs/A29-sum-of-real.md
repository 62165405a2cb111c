# A29: `sum` of `real` differed in its leading digits

**Found by** a review of the admitted exceptions. An independent model then reproduced it.

**Symptom.** The sum of 100,000 times 0.1 was 10000, and 9998.557 in PostgreSQL.

**Cause.** livejoin adds exactly. PostgreSQL rounds to 24 bits after each row, in the physical order of its scan.

**Fix.** `sum(real)` is refused, with the cast to use. The physical order is not replicated, so no implementation can equal
PostgreSQL's. `sum` of `double precision`, and `avg`, round to 53 bits and remain.

**Rejected.** Adding in sorted order would match for equal values only, and would cost a pass over the group per change.

**Tests.** `refuse_a_sum_in_single_precision` in `sql`. The generators of the comparisons with PostgreSQL now cast such an
argument.

**Cost.** An existing query with `sum(real)` needs a cast.
