# N45: a deployed column definition reset no query

**Found by** an independent model that checked a recorded history.

**Symptom.** A deploy widened a `varchar` column, and the query that reads it got no `query_changed` reset, although the manual
counts it as changed. Its rows were right.

**Cause.** So that a migration in PostgreSQL resets nothing, the fingerprint omitted `NOT NULL`, type modifiers and enum labels,
also for a deployed `schema.sql`.

**Fix.** The fingerprint omits them only in a schema that was read from PostgreSQL. Changing the manual instead would have withdrawn
a released promise.

**Test.** `change_the_fingerprint_with_a_deployed_constraint_and_not_with_a_migrated_one`.

**Cost.** Such a deploy resets the column's queries, as in `76a3214`.
