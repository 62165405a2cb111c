# N281: a periodic table swap postponed the failure of another query

**Found by** an independent model that tested the newest fixes.

**Symptom.** A job dropped and created a table every 3 s. The valid queries of another migrated table waited for as long as it ran.

**Cause.** The fix of [N176](N176-shared-migration-timeout.md) restarted one shared timeout for every newly refused query.

**Fix.** Each refused query has its own start time, and none waits for more than twice the timeout.

**Test.** `end_the_delay_although_another_query_is_refused_periodically`.

**Cost.** A query whose table is missing at that moment fails too, before its own timeout.
