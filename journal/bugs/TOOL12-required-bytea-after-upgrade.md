# TOOL12: no deploy is accepted for a required `bytea` column of `0a24ba4`

**Found by** an independent model that tested the operator's tools.

**Symptom.** After the upgrade, the simulated primary refused a `schema.sql` with a `bytea NOT NULL` column, also with the default that the changelog recommended.

**Cause.** `0a24ba4` did not store such columns. `merge_columns` takes one for an added column, which can be neither `NOT NULL` nor have a default.

**Fix.** A column that the log's schema lists as unsupported stays so while it is `NOT NULL` or has a default. The deploy succeeds with a warning, and a query that names the column
is refused with the way to store it. Storing it would give NULL in the existing rows, against its declaration.

**Test.** `deploy_a_required_column_that_an_earlier_release_has_omitted` in `crates/sql`. It replaces an expected failure whose previous schema lacked the column altogether, which
is an added column and must be refused.

**Cost.** None.
