# PG2: a full log blocked PostgreSQL's shutdown and DDL

**Found by** an independent model that tested the source under faults.

**Symptom.** With the log's disks full, a fast shutdown never ended, and `ALTER TABLE` waited for the snapshot.

**Cause.** The stream sent heartbeats while it waited for the log, without using the control connection, whose end is the only sign of a shutdown. The snapshot waited without
testing its locks or the retained WAL.

**Fix.** The stream's wait renews the control connection once per second. Both kinds of copy wait in `TableReader::wait_for_capacity`, which tests the locks.

**Tests.** `alter_a_table_and_shut_down_postgres_beside_a_full_log`.

**Cost.** None measured. A snapshot tests its locks every 100 ms instead of after each fetch.
