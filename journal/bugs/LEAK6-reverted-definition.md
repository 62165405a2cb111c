# LEAK6: a reverted policy was never applied

**Found by** independent models that tested row level security.

**Symptom.** A policy, view or grant changed and changed back while the source was behind. Subscribers got rows that every commit had hidden.

**Cause.** `delay_changed_queries` compared fingerprints with the deployed application, so the change was none. It also skipped a query that had been
refused, so a `GRANT` applied early, and every query of a deploy, which then applied current definitions to old rows.

**Fix.** A query publishes only [proven intervals](../proven-intervals.md).

**Test.** `definition_history.rs`. Its random histories fail on `540a432` within their first rounds. The remainder is the expected failure `apply_a_role_attribute_that_is_reverted_between_two_checks`.
It dates its commits in the future by a replication origin, so it does not depend on the speed of the host. Such commits show the bug after a pause of any length.

**Cost.** The queries of a changed object wait until the source has caught up, and then resume. With row level security that includes any `ALTER`, `GRANT` or
`TRUNCATE` of their tables. [The reference](../../docs/reference/postgres.md#definitions) has the changes that still leave no trace.
