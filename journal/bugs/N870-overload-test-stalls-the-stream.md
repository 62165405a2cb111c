# N870: the test for overloads stops the stream for each query

**Found** by an independent model that tested the PostgreSQL source.

**Symptom.** With `pg_trgm` and 300 queries, a deploy delayed every delivery by 3.5 s, and an `ADD COLUMN` by 2 s. With a computed time zone, a
deploy that added a zone literal took 1.9 s.

**Cause.** The stream waits while the catalog is read. That read created one temporary view per query, and searched for the candidates again each
time. The cache of zone rules had one entry, so the deployed and the pending application evicted each other.

**Fix.** The candidates are read once, and one view covers 64 queries. Only a batch with a problem is bisected. Zone rules are cached per zone, so a
deploy measures only the zones that it adds. If it has a computed zone, it measures them beforehand on a connection of its own.

**Rejected.** A cache of verdicts would be empty after each takeover and migration.

**Tests.** `test_many_queries_for_overloads_with_few_views`, `measure_only_the_new_zone_for_a_deploy_beside_a_computed_zone` and
`measure_all_zones_for_a_deploy_on_a_connection_that_the_stream_does_not_wait_for`.

**Cost and limits.** Each refused query, or query of a locked table, costs up to 12 further views. A source that starts with a computed zone, or
whose server has restarted, still measures all zones before it streams.
