# K12: a stopped source keeps WAL until the disk is full (open)

**Found** by reading the code. With PostgreSQL's defaults, the slot has no limit, and `check` only warns.

**Cause.** A slot keeps all WAL after its position, and nothing of livejoin runs that could drop it.

**Why it has no fix here.** PostgreSQL's only limit in bytes is `max_slot_wal_keep_size`, which step 1 of the setup sets.

- A temporary slot ends with its connection, so every restart would be a reload.
- The setting applies to all slots of the server, so setting it could invalidate the slot of a standby. It also needs a superuser.
- PostgreSQL 18's `idle_replication_slot_timeout` applies to all slots too.
- Refusing to start without it would stop existing clusters, and exclude services on which it is read-only.

**Test.** `limit_the_wal_of_the_slot_on_a_server_with_default_settings` is an expected failure.
