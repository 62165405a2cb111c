# N822: an event trigger and an overload stop all queries

**Found** by an independent model that tested the fixes of the PostgreSQL source.
An event trigger raised an exception for the source's role. After `CREATE EXTENSION pg_trgm`, every session failed. If the trigger
lacked a privilege instead, every query was refused with the wrong remedy `GRANT TEMPORARY`.

**Cause.** The test for overloads creates a temporary view, which fires event triggers.

**Fix.** An ordinary role cannot disable event triggers. So if the view fails, the source prepares the statement under `debug_print_parse`, and
takes the functions, operators and types from the parse tree. That also ends the need for the `TEMPORARY` privilege. A trigger that failed with
an SQLSTATE of class 42 had been taken for an error of the query, which was then accepted untested.

**Rejected.** `EXPLAIN` would run immutable functions of other roles, and folds calls away.

**Test.** `refuse_only_the_queries_that_use_a_shadowing_object_if_an_event_trigger_fails`, on PostgreSQL 15 and 18.

**Cost.** PostgreSQL writes those trees to its log, a few kB per query. The source keeps them until a replicated table or an overload changes, and
a standby's periodic check skips them.
