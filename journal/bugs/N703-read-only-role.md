# N703: with a read-only role, an extension stops all queries

**Found** by an independent model that tested the PostgreSQL source.
The role had `default_transaction_read_only`. After `CREATE EXTENSION pg_trgm`, every session failed.

**Cause.** The test for overloads creates a temporary view, which a read-only transaction refuses.

**Fix.** That transaction, which is rolled back, is `READ WRITE`.

**Test.** `test_the_overloads_with_a_read_only_role`.

**Limit.** An event trigger that raises an exception for the view ends the session too: [N822](N822-event-trigger-and-overloads.md).
