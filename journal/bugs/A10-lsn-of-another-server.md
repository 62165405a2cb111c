# A10: an LSN is mapped onto another server's history

**Found** by independent models that tested the PostgreSQL source and suspected bugs. Around a failover, `/v1/status?lsn=` confirmed a lost
commit, or gave a version without a write that was made on the new primary.

**Cause.** The source added its timeline to any LSN, although the new primary uses the lost LSNs again.

**Failed attempt.** The request took the server's start time, and the checkpoint remembered how much of each run survived. A request without it stayed ambiguous.
So did one after the crash of a backend, which keeps the start time and loses the WAL that `synchronous_commit = off` has left in shared memory.

**Fix.** `?lsn=` is refused. A transaction names itself by a mutation id, and [only a decoded id is confirmed](../commit-identity.md).

**Tests.** `confirm_no_lost_commit_after_the_new_primary_has_passed_its_lsn`, `fork_after_a_failover_that_keeps_the_slot_and_loses_an_undelivered_commit` and
`confirm_only_the_ids_of_committed_transactions`.

**Cost.** An upgrade step for backends that read their own writes.
