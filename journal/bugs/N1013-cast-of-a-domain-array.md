# N1013: a value that is compared with a cast of a domain array is rounded

**Found by** an independent model that tested the fix of [N915](N915-array-of-a-domain.md), which caused it.

**Symptom.** With a domain over `numeric(4, 1)`, a subquery selected `prices::numeric(4, 1)[] AS amounts`. `amounts = '{1.25}'` matched the row `{1.3}` only in livejoin.
Conversely, and also before that fix, nothing is rounded for a domain over `interval day`, in `CASE prices WHEN`, or above `UNION ALL`.

**Cause.** By the code, that cast does nothing in livejoin, so its result still counts as the domain's column.

**Fix.** A column that was cast rounds no operand, so the rule of N915 asks for a cast of the value. So it does for the other three forms.

**Test.** `refuse_an_untyped_value_that_an_array_of_a_domain_may_round` in `sql`.
