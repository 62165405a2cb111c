# T407: the fix of LEAK8 stalled a rolling upgrade

**Found by** an independent model that tried to read hidden rows after the fixes of access.

**Symptom.** With new engines and an old gateway, `SELECT list_ids() AS id` was `stale` for good, and `status --check` kept the operator from continuing.

**Cause.** The corrected name of the column changed the fingerprint at cluster version 12.

**Fix.** At that version a statement keeps the former name if both names give the same rows. Only a query that leaks still has two fingerprints until the gateways are upgraded.

**Test.** `keep_the_column_names_of_version_12_unless_they_change_the_rows`.
