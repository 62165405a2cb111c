# N875: a table could not be published while autovacuum processed it

**Found by** an independent model that tested the PostgreSQL source.

**Symptom.** Each deploy that read a further table failed with "another session has locked a table", until the vacuum ended.

**Cause.** The statement waits 200 ms for a lock. PostgreSQL cancels an autovacuum only after `deadlock_timeout`, by default 1 s.

**Fix.** Each table that autovacuum has locked is first locked alone, with a timeout above that setting. A longer timeout for the statement itself was rejected: it
holds the locks of the other tables meanwhile, so DDL would queue behind it, and writes behind that DDL. Removing a table does the same.

**Test.** `publish_a_table_that_autovacuum_processes` in `crates/livejoin`.

**Cost.** One `deadlock_timeout` per such table. `livejoin check` cancels that autovacuum too. PostgreSQL never cancels one that prevents wraparound.
