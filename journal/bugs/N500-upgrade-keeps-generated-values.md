# N500: an upgrade keeps the wrong values of a widened generated column

**Found** by an independent model that tested upgrades. After the upgrade from `76a3214`, livejoin still served 11.8881 where PostgreSQL has 11.89.

**Cause.** Only a copy compares the computed values with the stored ones ([N22](N22-widened-generated-column.md)), and the conversion of the
checkpoint copied only the tables of [N94](N94-upgrade-keeps-wrong-intervals.md).

**Fix.** The conversion omits every table with a stored generated column that queries read. Builds between the releases may have converted such a table
already, or missed [N600](N600-stale-value-with-nan.md), so a table revision without `has_verified_values` is copied too.

**Tests.** `keep_no_rows_of_the_first_release_that_have_a_stored_generated_column` and `keep_no_rows_of_an_earlier_revision_format`. The whole
upgrade was checked only with a script and both binaries.

**Cost and limits.** One copy of such a table, for which its queries wait [from the first start](N94-upgrade-keeps-wrong-intervals.md).
