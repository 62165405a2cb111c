# N27: the test for overloads waits for a lock

**Found** by an independent model that tested the PostgreSQL source. With `pg_trgm` installed and one table locked, a takeover
delivered nothing.

**Cause.** The temporary view of each query locks its tables.

**Fix.** The view waits 1 ms. A query whose table is locked keeps the log's verdict, and is tested again periodically. PostgreSQL
cannot run it meanwhile either.

A pending deploy whose queries cannot be tested is postponed, and the deployed ones run meanwhile. A standby's check ignores locks too.

**Tests.** `reconnect_while_a_table_is_locked_in_a_database_with_overloads` and
`start_with_a_pending_deploy_while_a_table_is_locked_in_a_database_with_overloads`.

**Cost.** Such a deploy starts up to a second after the lock ends.
