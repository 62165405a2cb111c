# O6: read-your-writes waits for an open transaction

**Found** by an independent model that tested the PostgreSQL source.
The flush LSN lay inside a record of an open transaction, and `sync` waited 14 s.

**Cause.** Only a further commit passes such an LSN, and nothing requested one.

**Fix.** Since `953ba5e`, `/v1/status` requests a marker for an LSN above the log's head, and so does the source's own observation of the flush LSN.

**Test.** `report_staleness_while_postgres_is_unreachable_and_not_while_it_is_quiet` has such an LSN.

**Cost.** At most ten markers per second.
