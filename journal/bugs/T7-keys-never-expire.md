# T7: keys never expired between frequent failovers

**Found by** an independent model that tested the core.

**Symptom.** With a failover every 240 s, all 27,321 idempotency keys were still stored after 900 s.

**Cause.** A new writer counted every key's age from its own activation.

**Fix.** Each rotation of the buckets stores their ages in one system row, and the next writer continues from those. Only time on an active writer's monotonic clock counts, so no key expires early. It needs cluster version 13.

**Tests.** `expire_idempotency_keys_although_primaries_restart_within_their_retention` and `keep_each_id_for_five_minutes_and_bound_the_row_count`.

**Cost.** One row of under 1 kB every 2 s, while keys are written.
