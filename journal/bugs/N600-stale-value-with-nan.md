# N600: a stale generated value that contains `NaN` is not kept

**Found** by reading the code. After `numeric(5,1)[]` became `numeric[]`, PostgreSQL kept `{1.3,NaN}`, and livejoin computed `{1.26,NaN}`. A
`varchar` with those three letters was wrong in the same way.

**Cause.** The encodings of NaN differ in their sign, so the comparison of [N22](N22-widened-generated-column.md) skipped every value whose text contains `NaN`.

**Fix.** Values with different encodings are compared by their text, which omits that sign.

**Test.** `keep_the_stored_generated_values_that_contain_nan_after_a_type_change`.
