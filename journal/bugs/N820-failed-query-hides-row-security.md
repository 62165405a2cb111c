# N820: while a query failed, row level security was ignored

**Found by** an independent model that tested the fix of [N704](N704-repaired-migration.md), which caused it.

**Symptom.** After a migration had broken one query, a table that got row level security was still served without restriction.

**Cause.** The mapping that keeps the stored columns was built again, without the problem that is added afterwards.

**Fix.** A mapping with a problem is not extended.

**Test.** `refuse_row_level_security_while_another_query_fails`, on real processes.

**Cost.** None.
