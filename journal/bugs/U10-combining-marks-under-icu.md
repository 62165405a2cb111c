# U10: ICU's comparison contradicts its sort keys

**Found by** the project's generated test of collations. **Open.**

**Symptom.** Under an ICU collation, `'и' U+0C3C U+0306 < 'и😀' U+0C3C U+0306` is true in PostgreSQL, and false here.

**Cause.** PostgreSQL's `<` uses ICU's comparison, which skips a common prefix and thereby splits a contraction. livejoin compares [sort keys](../collations.md#sort-keys-under-icu).

In ICU 72, the comparison does so for 60 of the 922 combining marks in the root locale, in a search with six contractions.

**No order equals PostgreSQL's.** Its `<` has a cycle: `'и' U+0C3C U+0306 < 'и😀' < 'й' < 'и' U+0C3C U+0306` (`find_a_cycle_in_the_comparison_of_postgres`). So no sort key and no index can
follow it, and PostgreSQL's own result depends on whether it uses an index, and on the order in which it reads the rows.

| Option | Why not |
| --- | --- |
| Use ICU's comparison in filters only | A range index and its filter would select different rows, which loses updates |
| Refuse ICU collations | It refuses every ordered text of such a database |
| Fail a view that compares such a text | Any user could end the lists of a whole team with one title, and every comparison of text would need the operators for errors |

**Test.** `compare_a_contraction_around_a_combining_mark_as_postgres_does` in `differential`, an expected failure.
