# T201: a source built on an interrupted restore

**Found by** an independent model that tested the operator's tools.

**Symptom.** After an interrupted restore, a source without its slot became ready, and served the restored rows together with its snapshot: a count of 500, where PostgreSQL had 1.

**Cause.** Only the simulated primary refused a log with commits and no application. The source started again at table id 1, which had restored rows.

**Fix.** A source's first commit has its origin, and it deploys before it records a snapshot. It refuses any other log without an application.

**Tests.** `refuse_a_postgres_source_on_an_interrupted_restore`.
