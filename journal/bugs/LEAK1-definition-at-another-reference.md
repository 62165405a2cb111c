# LEAK1, WRONG6: a changed definition kept its old plan

**Found by** independent models that tested queries and deploys on the release.

**Symptom.** A view became `security_invoker` while the query also read its table directly, and hidden rows kept arriving until the engines restarted (LEAK1).
An enum that only a view named got a label, and the query failed on it (WRONG6).

**Cause.** The fingerprint hashed a set of definitions. The table's policies were in that set before and after. The plan's revision looked for enums among the query's own tokens.

**Fix.** The binder records [an ordered trace](../plan-identity.md) of what each name resolves to. The plan's revision includes it at once, and the fingerprint from cluster version 13.

**Test.** `plan_identity.rs` in `sql`; `change_the_identity_of_a_query_with_its_result` in `differential`.

**Cost.** `finalize-upgrade` resets the subscriptions of every query that uses a view, a function or a policy, once.
