# LEAK6: a reverted policy was never applied

**Found by** independent models that tested row level security.

**Symptom.** A policy, view or grant changed and changed back while the source was behind. Subscribers got rows that every commit had hidden.

**Cause.** `delay_changed_queries` compared fingerprints with the deployed application, so the change was none. It also skipped a query that had been
refused, so a `GRANT` applied early, and every query of a deploy, which then applied current definitions to old rows.

**Fix.** A query publishes only [proven intervals](../proven-intervals.md).

**Test.** `definition_history.rs`. Its random histories fail on `540a432` within their first rounds.

The first fix measured a gap between checks by the timestamps of its commits, so a replication origin that dated them in the future extended the remainder to a pause of any length.
`CheckGaps` now uses only the times of the checks: `assume_a_reverted_role_attribute_in_a_gap_whose_commits_are_dated_in_the_future`.

**Role attributes.** Without the privilege on `pg_authid`, a source saw no row version of a role, and missed a change that was reverted between two checks. Each check now looks
every reading role up by its name, and compares the backend's count of index scans before and after. An update of the role evicts that cache entry, so a scan reveals it:
`apply_a_role_attribute_that_is_reverted_between_two_checks`, and the tests of `role_cache.rs`. A reset of the whole cache hides such an update, so it causes a wait too. An independent test (T3402)
measured 0.15 s of suspension for each transaction that created 100 temporary tables, in any database, and none for 20 tables. `GRANT SELECT ON pg_authid` avoids it.
Ignoring such a reset would let any large transaction hide a change of a role. The expected failure is `report_no_role_after_a_reset_of_the_cache`.

**Still open.** A new backend has no cache, so its first check proves nothing: `report_a_change_that_is_reverted_between_two_sessions`. The change and its reversal must both fall into a handover of under
2 s. Distrusting every handover would close that, and would make every subscription with a policy resume at each restart of a source. `GRANT SELECT ON pg_authid` closes it too.
An object that is created and dropped within 2 s has no row left, and PostgreSQL counts its dead index entries but does not identify them.

**Cost.** The queries of a changed object wait until the source has caught up, and then resume. With row level security that includes any `ALTER`, `GRANT` or
`TRUNCATE` of their tables. [The reference](../../docs/reference/postgres.md#definitions) has the changes that still leave no trace.
