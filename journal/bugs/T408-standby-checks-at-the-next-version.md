# T408: an upgraded standby source checked the queries at the next cluster version

**Found by** an independent model that tested access control and upgrades.

**Symptom.** A stored query that only cluster version 13 refuses kept an upgraded standby unready, although it served that query after a takeover.

**Cause.** The standby's check compiled against a default schema, which has the newest cluster version.

**Fix.** It compiles at the log's cluster version, as a takeover does.

**Open.** A stored query that the new release refuses at every cluster version still keeps the standby unready, with a message that names it: a takeover would fail a query that is served.
If it takes over anyway, it treats the refusal as a migration, and other queries with row level security wait for `--migration-timeout`. `livejoin check` finds such a query before the upgrade.

**Test.** `become_ready_before_the_upgrade_is_finalized_with_a_query_that_only_the_next_cluster_version_refuses`.
The remainder has no expected failure: the standby's check and the migration timeout need a real PostgreSQL and real time.

**Cost.** None.
