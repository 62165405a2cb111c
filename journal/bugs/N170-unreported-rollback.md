# N170: a rolled-back savepoint is applied

**Found** by an independent model that checked recorded results against PostgreSQL.
After `ROLLBACK TO` of 22 MB with TOAST values, clients had rows that never existed, and lacked committed ones.

**Cause.** PostgreSQL marks a subtransaction as streamed only if it has changes in memory (`ReorderBufferTruncateTXN`). For one that it had spilled to disk,
it sends the changes and no Stream Abort.

**Fix.** The session reads `pg_xact_status` of the streamed subtransactions (`session/subtransactions.rs`). After an unreported rollback, the tables that the
transaction changed are copied. Undoing the changes late was rejected, since later ones may have taken TOAST values from them.

**Test.** `omit_the_changes_of_a_rolled_back_savepoint_that_was_spilled_to_disk`.

**Cost and limits.** A query per streamed commit, and a copy after such a rollback.

**Mutation ids.** A logical message names only its top-level transaction, so such a savepoint is invisible if it changed no published row, and an [id](../commit-identity.md) from within it was
confirmed. A streamed id now needs one of two proofs, and is otherwise unknown:

- A surviving published row follows it in its segment. Alone, this makes the last statement of every large transaction unknown.
- No transaction id between the transaction's own and the `xmax` of a snapshot after its commit is aborted. At most 2^20 are read. Alone, this fails on any database with frequent rollbacks.

An id in the segment that the commit itself triggers is safe too, but the protocol does not mark that segment. Reading the subtransaction from the WAL record needs physical replication.
Tests: `confirm_no_id_of_a_rolled_back_savepoint_that_was_spilled_without_published_rows` and `confirm_a_streamed_id_if_no_transaction_was_aborted_or_a_row_follows_it`.
