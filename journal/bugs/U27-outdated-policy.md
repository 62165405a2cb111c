# U27: a revoked user passed an outdated policy

**Found by** a model that read the documents.

**Symptom.** While replication was stopped, a user whose membership or privilege had been revoked could still open subscriptions, without a bound.

**Cause.** The 30 s of [X6](X6-outdated-guard.md) applied only to queries with a guard.

**Fix.** With a subscriber role, it applies to every query of the application, since a privilege can be revoked for any of them.

**Tests.** `grant_no_new_access_by_policies_while_replication_is_stopped`.

**Cost.** After 30 s without replication, no new tab loads a query of such an application.
