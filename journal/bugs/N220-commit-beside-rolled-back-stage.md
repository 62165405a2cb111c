# N220: commits are applied against rolled-back rows

**Found** by an independent model that tested the fixes of the PostgreSQL source.
While a staged transaction stayed open after an unreported rollback, another one lost an update.

**Cause.** A large transaction was applied to the table's rows while it was open. The fix of [N170](N170-unreported-rollback.md) looked for the rollback only at
the commit, but the row locks are released at once.

**Fix.** Open transactions are tested before every batch. At first that discarded the table, which then waited for the transaction to end. Now a large
transaction [stays apart from the rows](../large-transaction-footprints.md) until its commit, so its rollbacks concern no other commit.

**Tests.** `apply_no_commit_against_the_staged_rows_of_a_rolled_back_savepoint`, `deliver_a_commit_beside_an_open_transaction_whose_staged_savepoint_was_rolled_back`
and `undo_a_staged_savepoint_and_delay_only_the_changed_partition`.

**Cost.** One query per batch while a streamed transaction with savepoints is open.
