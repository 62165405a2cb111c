# N221: the WAL proof passes a promotion

**Found** by an independent model that tested the fixes of the PostgreSQL source.
Two standbys were promoted to the same timeline, and after a third failover a lost commit was confirmed.

**Cause.** The scan of [N95](N95-failover-after-restore.md) ended only at a shutdown checkpoint, which a promotion does not write.

**Fix.** It also ends at `XLOG_END_OF_RECOVERY`.

**Test.** `end_the_proof_at_a_restart_or_a_promotion`.

**Cost and limits.** None.
