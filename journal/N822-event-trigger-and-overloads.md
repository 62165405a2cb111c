# N822: an event trigger and an overload stop all queries

**Found** by an independent model that tested the fixes of the PostgreSQL source.
An event trigger raised an exception for the source's role. After `CREATE EXTENSION pg_trgm`, every session failed. If the trigger
lacked a privilege instead, every query was refused with the wrong remedy `GRANT TEMPORARY`.

**Cause.** The test for overloads creates a temporary view, which fires event triggers.

**Open.** No fix was tried. An ordinary role cannot disable event triggers, so the test has to work without DDL. Skipping it would
accept a query that uses an overload. Until then, the trigger has to exempt the source's role.

**Test.** `accept_a_query_beside_an_overload_if_an_event_trigger_denies_ddl` is expected to fail.
