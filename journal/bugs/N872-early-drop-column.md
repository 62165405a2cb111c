# N872: `DROP COLUMN` is applied to the versions before it

**Found** by an independent model that tested migrations.

**Symptom.** While the source was behind, the versions before a `DROP COLUMN` had the new meaning of `SELECT *`, `to_jsonb(t)` or `NATURAL JOIN`. The same held
for a new `TimeZone`, and for a column that was added and dropped again.

**Cause.** The catalog is newer than the stream. Only a changed collation or type made a table [wait until the stream had reached it](Q-early-collation.md).

**Fix.** That wait also starts if a stored column is gone, if a column was added and dropped between two checks, or if a deployed query with unchanged text gets another
fingerprint. The last rule covers every other input of a query's meaning, such as a dropped column that shifts an alias list.

**Tests.** `apply_a_dropped_column_to_no_earlier_version`, `apply_a_dropped_column_that_shifts_an_alias_to_no_earlier_version`,
`deliver_no_version_without_a_column_that_was_added_and_dropped_between_two_checks` and `apply_a_time_zone_to_no_earlier_version`.

**Cost.** After such a change, the queries of one table per changed query wait until the source has caught up. The checkpoint has one more optional field per table.

A column that was dropped during a read of the catalog also ended the session once, since its privilege was NULL: `read_a_catalog_whose_column_is_dropped_after_the_snapshot`.
