# N170: a rolled-back savepoint is applied

**Found** by an independent model that checked recorded results against PostgreSQL.
After `ROLLBACK TO` of 22 MB with TOAST values, clients had rows that never existed, and lacked committed ones.

**Cause.** PostgreSQL marks a subtransaction as streamed only if it has changes in memory (`ReorderBufferTruncateTXN`). For one that it had spilled to disk,
it sends the changes and no Stream Abort.

**Fix.** The session reads `pg_xact_status` of the streamed subtransactions (`session/subtransactions.rs`). After an unreported rollback, the tables that the
transaction changed are copied. Undoing the changes late was rejected, since later ones may have taken TOAST values from them.

**Test.** `omit_the_changes_of_a_rolled_back_savepoint_that_was_spilled_to_disk`.

**Cost and limits.** A query per streamed commit, and a copy after such a rollback.

**Open.** A logical message names only its top-level transaction, so such a savepoint is invisible if it changed no published row. A [mutation id](commit-identity.md) from within it is
confirmed: `confirm_no_id_of_a_rolled_back_savepoint_that_was_spilled_without_published_rows` is an expected failure.
