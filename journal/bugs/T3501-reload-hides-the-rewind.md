# T3501: after a lossy failover of PostgreSQL, a reset did not name the rewind

**Found by** the adoption case `promoted_standby`. It was a regression of [T2301](T2301-rewind-restores-access-without-a-guard.md)'s fix, and never released.

**Symptom.** A result that had shown a lost commit got a reset with reason `query_changed`. Guarantee 4 promises `rewind`, by which an application learns of the loss.

**Cause.** Results now wait from the fork until the reload ends. That gives every query a new fingerprint, which was tested before the client's version.

**Fix.** If a fork below the reload has discarded the client's version, the reason is `rewind`, for an open subscription and for a resume.

**Test.** `name_the_rewind_in_the_reset_of_a_result_that_showed_a_lost_commit` in `crates/livejoin`.

**Cost.** The old tables are gone, so a result that no lost commit had changed may get that reason too. It would be reset anyway.
