# T406: a sum with the latest rate was refused

**Found by** an independent model that tried to read hidden rows after the fixes of access.

**Symptom.** The fix of E6 refused `sum(amount * (SELECT rate FROM rates ORDER BY id DESC LIMIT 1))`.

**Cause.** Every subquery with `ORDER BY` counted as ordering the sum.

**Fix.** One with `LIMIT 1` does not.

**Test.** `refuse_an_ordered_sum_of_floats`.

**Still open,** as a part of E6: a sum over `unnest` of a sorted array, or of a correlated subquery over sorted rows, is accepted. The expected failure is
`refuse_a_sum_of_floats_over_the_elements_of_a_sorted_array`.
