# U10: ICU's comparison contradicts its sort keys

**Found by** the project's generated test of collations. **Open.**

**Symptom.** Under an ICU collation, `'и' U+0C3C U+0306 < 'и😀' U+0C3C U+0306` is true in PostgreSQL, and false here.

**Cause.** PostgreSQL's `<` uses ICU's comparison, which skips a common prefix and thereby splits a contraction. livejoin compares [sort keys](../collations.md#sort-keys-under-icu).

**No fix was built.** A range index needs keys, and its filter must select the same rows, or updates are lost. So following the comparison means giving up indexes for all ICU text, and
`ORDER BY` would still differ, since PostgreSQL sorts with both functions.

**Test.** `compare_a_contraction_around_a_combining_mark_as_postgres_does` in `differential`, an expected failure.
