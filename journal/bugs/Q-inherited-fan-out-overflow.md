# A failover can leave stale rows in a fan-out routing

**Found by** an independent model that read the router. A model test then showed it.

**Symptom.** A routing held a row in a partition that its route did not reach. Once complete, it could give a wrong result.

**Cause.** If a fan-out routing that no query reads exceeds its budget, the writer commits without its changes, and removes it with the
next deploy. Only that process knew of the rejection. After a crash between the two records, its successor continued the backfill, which
deletes nothing.

**Fix.** At the start of an epoch, a writer rejects every fan-out routing that no query reads, and builds it again under a new id.

**Rejected.** Discarding the commit, as for a routing in use, would fail transactions for the sake of an optional copy.

**Test.** `keep_no_stale_row_if_a_failover_precedes_the_removal_of_a_rejected_routing` in `crates/writer`.

**Cost.** One more deploy after a failover during such a backfill, which started from the first row anyway.
