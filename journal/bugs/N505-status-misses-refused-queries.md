# N505: `status --check` passed while a deployed query failed for every client

**Found by** an independent model that tested the upgrade.

**Symptom.** After an upgrade or a migration, a query got `unknown_query`, and the status was healthy.

**Cause.** No node reported the queries that do not compile.

**Fix.** Each writer lists them as `refused_queries` in `/v1/node`, and they are a problem of the cluster.

**Test.** `name_each_refused_query_once` in `crates/monitor`.

**Cost.** `status --check` fails until such a query is corrected or removed.
