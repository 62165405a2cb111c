# K17: a paused source delays PostgreSQL's fast shutdown

**Found** by reading the code.
The shutdown waited 60 s, which is also the timeout of `pg_ctl`, or for good with `wal_sender_timeout = 0`.

**Cause.** A WAL sender exits only once its client has replied, or has timed out.

**Fix.** The session lowers its own `wal_sender_timeout` to 15 s. Queries are compiled on another thread, so that heartbeats continue. Nothing of a paused
process can end the wait sooner.

**Test.** `shut_down_postgres_while_the_source_is_paused`.

**Cost and limits.** The shutdown still waits up to 15 s. A source that is paused for longer reconnects.

**Expected failure** for what remains: `shut_down_postgres_before_a_paused_source_times_out`.
