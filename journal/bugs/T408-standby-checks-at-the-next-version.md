# T408: an upgraded standby source checked the queries at the next cluster version

**Found by** an independent model that tested access control and upgrades.

**Symptom.** A stored query that only cluster version 13 refuses kept an upgraded standby unready, although it served that query after a takeover.

**Cause.** The standby's check compiled against a default schema, which has the newest cluster version.

**Fix.** It compiles at the log's cluster version, as a takeover does.

**The remainder.** After a takeover below cluster version 13, a refused query made every query with a view, function or policy wait for `--migration-timeout`, since the old definitions stay deployed meanwhile.
Now only those wait whose plan differs under the new ones.

A stored query that the new release refuses at every cluster version still keeps the standby unready, with a message that names it. That is what its check is for: a takeover would fail a query that is served,
and the old release can deploy a correction. `livejoin check` finds such a query before the upgrade. The exception is [T1902](T1902-upgrade-waits-for-its-own-finalization.md).

**Tests.** `become_ready_before_the_upgrade_is_finalized_with_a_query_that_only_the_next_cluster_version_refuses` and `deliver_beside_a_query_that_is_refused_at_a_takeover_before_the_upgrade_is_finalized`.

**Cost.** None.
