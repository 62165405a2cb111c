# T2801: old nodes served a query that only the new source refuses

**Found by** an independent model that tested upgrades with the binary of `540a432`.

**Symptom.** A stored query had an optional claim in `LIMIT`, which only the new release refuses. After the upgrade of the source and a copy of the table, old nodes
answered `[[1, null], [2, null]]` instead of `[[1, "public"]]`, with a row that the filter hides. With either upstream, an old gateway beside new engines never answered it, nor the tab's other queries.

**Cause.** A source replicates only the columns of the queries that it compiles. It stored a refusal for old nodes only if its model of them, the new binder without lookups, accepted
the query. An engine answered an unknown fingerprint with `QueryChanged`, which a gateway repeats without end. Reading the code showed a third effect: a new simulated primary
stopped the clock if only such a query read it.

**Fix.** At cluster version 12, `Application::encode` stores every refusal of a source, so no model is needed. It also stores their names, by which this build removes them again and derives its own.
Error locations, the hint of a deploy and the finalization therefore work as before. If the record lacks those refusals, an engine that refuses a query ends the fetch of an unknown fingerprint with `unavailable`,
and the simulated primary keeps the clock running.

**Rejected.** Storing the refusals of the simulated primary too: the old primary would keep them after a rollback, until the next deploy. Storing them alone: the guide's
rollback replaces the source first, which removes them, and then leaves old gateways beside new engines.

**Tests.** `store_each_refusal_of_a_postgres_source_for_the_previous_release`, `keep_the_clock_of_the_simulated_primary_for_a_query_that_only_the_previous_release_serves`
and `fail_the_fetch_of_a_query_that_only_the_gateway_compiles`. With the real binary, the finder's three cases pass: a copy, a reload and a rollback.

**Cost.** With PostgreSQL, such a query ends when the source is upgraded, instead of the gateways. While an engine has a query whose refusal is not stored, a fetch that is concurrent with a deploy can end with `unavailable`.
A refusal because of a machine's collation library is not stored, since it would keep every node from being ready.
