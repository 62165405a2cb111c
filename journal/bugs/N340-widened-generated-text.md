# N340: a widened generated `varchar` or array stops its table

**Found** by an independent model that tested the PostgreSQL source. The copy failed for good, and a later reload stopped all tables.

**Cause.** The fix of [N22](N22-widened-generated-column.md) kept a stored value that differs from its expression only for four scalar types.

**Fix.** The copy keeps the stored value of any type. A change from `integer` to `double precision` leaves such values too.

**Test.** `keep_the_stored_generated_values_of_any_type_after_a_type_change`.

**Cost.** As for N22. A copy no longer fails if the source evaluates an expression differently from PostgreSQL.
