# TOOL12: no deploy is accepted for a required `bytea` column of `0a24ba4`

**Found by** an independent model that tested the operator's tools.

**Symptom.** After the upgrade, the simulated primary refused a `schema.sql` with a `bytea NOT NULL` column, also with the default that the changelog recommended.

**Cause.** `0a24ba4` did not store such columns. `merge_columns` takes one for an added column, which can be neither `NOT NULL` nor have a default.

**State.** Open. The changelog now says to make the column nullable, or to remove it.

**Test.** The expected failure `deploy_a_required_bytea_column_with_a_default_after_an_upgrade` in `crates/sql`.
