# A15: a primary of the replaced log stays active

**Found by** an independent model that tested the operator's procedures.

**Symptom.** A primary was frozen during a restore, and the new log granted its epoch number again. Afterwards two primaries answered,
one of them from discarded rows.

**Cause.** Writer requests named an epoch but no log, so the new log confirmed the old epoch.

**Fix.** A writer names its log on each link with `ExpectLog`, and in `RenewLease`. A server of another log reports its own id and
ignores the link's other requests. The writer ends its epoch once two servers report one other log, and its replica then loads that
log.

**Test.** `log_identity::fence_a_primary_whose_epoch_number_recurs_in_a_new_log` in `crates/primary`.

**Cost.** One small message with each heartbeat.
