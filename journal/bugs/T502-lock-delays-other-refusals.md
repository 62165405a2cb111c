# T502: one locked definition kept every broken query from failing

**Found by** an independent model that tested the PostgreSQL source.

**Symptom.** While a lock hid a changed policy, a query of another table whose `SELECT` was revoked waited until the lock ended, instead of failing after 5 s.

**Cause.** One flag stood for both the migration timeout and the lock, and it applied to all refused queries.

**Fix.** The flag is only the timeout. `list_broken_queries` adds the queries whose own definition is locked.
Below cluster version 13, where the previous schema stays deployed during the lock, that schema gets the other refusals.

**Tests.** `fail_a_revoked_query_while_a_lock_hides_the_policy_of_another`, and its variant before the upgrade is finalized.

**Cost.** Below cluster version 13, a failed query that is repaired during the lock serves again only after it.
