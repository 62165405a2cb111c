# N94: an upgrade keeps A4's wrong values

**Found** by an independent model that tested the PostgreSQL source. A generated `interval(0)` that `76a3214` had stored kept its
fraction.

**Cause.** The conversion of the checkpoint took every table for exact.

**Fix.** It omits the tables that have a generated interval with a modifier, so they are copied.

**Test.** `keep_no_rows_of_the_first_release_that_have_a_stored_generated_column` covers the selection. The whole
upgrade was checked only with a script and both binaries.

**Cost and limits.** One copy of such a table. Its old values are served until the upgraded source has connected.
