# T406: a sum with the latest rate was refused

**Found by** an independent model that tried to read hidden rows after the fixes of access.

**Symptom.** The fix of E6 refused `sum(amount * (SELECT rate FROM rates ORDER BY id DESC LIMIT 1))`.

**Cause.** Every subquery with `ORDER BY` counted as ordering the sum.

**Fix.** One with `LIMIT 1` does not.

**Test.** `refuse_an_ordered_sum_of_floats`.

**The rest of E6.** The elements of a sorted array, and a subquery that is correlated with sorted rows, now count as sorted too. The order of a stored array, of `VALUES` and of `generate_series`
does not: their sums are exact, as [documented](../../docs/reference/types.md). The test is `refuse_a_sum_of_floats_over_the_elements_of_a_sorted_array`.
