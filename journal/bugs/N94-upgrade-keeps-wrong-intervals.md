# N94: an upgrade keeps A4's wrong values

**Found** by an independent model that tested the PostgreSQL source. A generated `interval(0)` that `76a3214` had stored kept its
fraction.

**Cause.** The conversion of the checkpoint took every table for exact.

**Fix.** It omits the tables that have a generated interval with a modifier, so they are copied.

**Test.** `keep_no_rows_of_the_first_release_that_have_a_stored_generated_column` covers the selection. The whole
upgrade was checked only with a script and both binaries.

**Before the source connects,** engines still served the old values. A deploy at the source's start would only shorten that time. So every node now decodes a PostgreSQL
application of format 1 with all tables waiting. It has to be all, since that format does not say which columns are generated. The source's first deploy ends the wait of the others.
`withhold_the_rows_and_read_the_checkpoint_of_a_released_postgres_source` covers this on a log of that release.

**Cost.** One copy of such a table. A log of `76a3214` serves nothing until a source has reached PostgreSQL.
