# A9: clients see a commit that PostgreSQL's sessions do not

**Found** by an independent model that tested suspected bugs.
While the synchronous standby was away, a client saw a row whose `COMMIT` was blocked, and that the failover then lost.

**Cause.** PostgreSQL decodes a commit once it is flushed locally.

**Fix.** A batch is applied only once a snapshot shows that each of its transactions has ended. The catalog check's snapshot usually does.

**Tests.** `never_stand_in_for_a_synchronous_standby` expected the early delivery, and now forbids it. The tests of invisible schema changes
accept that the stream waits before the commit, and still require that no query passes it.

**Cost.** Deliveries wait for the synchronous standby, and so do all later commits and those of the same batch.
