# T501: a change that only a blocked check saw was forgotten

**Found by** an independent model that tested the PostgreSQL source. `540a432` does not have this bug.

**Symptom.** `ALTER ROLE ... NOINHERIT` denied a query for 3.5 s while the stream was behind. A subscriber got a row of that time.

**Cause.** While a new refusal is delayed, the source keeps its previous mapping, so that observation never reached `QueryWaits`. Without access to `pg_authid`,
the reverted attribute restored the revision, and nothing delayed the query.

**Fix.** Each blocked check reports the changed dependencies, and the checkpoint stores them. Their queries wait for the next accepted observation, and then for its LSN.
The LSN of the blocked check itself would not do, since the change lasts beyond it.

**Test.** `publish_no_version_of_a_query_that_a_reverted_role_attribute_denied_within_the_migration_timeout`.

**Cost.** Such a query waits until the source has caught up.
