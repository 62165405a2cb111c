# T407: the fix of LEAK8 stalled a rolling upgrade

**Found by** an independent model that tried to read hidden rows after the fixes of access.

**Symptom.** With new engines and an old gateway, `SELECT list_ids() AS id` was `stale` for good, and `status --check` kept the operator from continuing.

**Cause.** The corrected name of the column changed the fingerprint at cluster version 12.

**Fix.** At that version a statement keeps the former name if both names give the same rows. Any other is [refused until the finalization](T2802-deploy-unreadable-after-rollback.md).

**Test.** `keep_the_column_names_of_version_12`.
