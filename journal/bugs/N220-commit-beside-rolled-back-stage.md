# N220: commits are applied against rolled-back rows

**Found** by an independent model that tested the fixes of the PostgreSQL source.
While a staged transaction stayed open after an unreported rollback, another one lost an update.

**Cause.** The fix of [N170](N170-unreported-rollback.md) looked for the rollback only at the commit, but the row locks are released at once.

**Fix.** Open transactions are tested before every batch, and a stage with rolled-back rows is discarded before any commit.

**Test.** `apply_no_commit_against_the_staged_rows_of_a_rolled_back_savepoint`.

**Cost and limits.** One query per batch while a streamed transaction with savepoints is open. As after a reported rollback, the table waits until that
transaction ends, and is then copied.

**Expected failure** for what remains: `deliver_a_commit_beside_an_open_transaction_whose_staged_savepoint_was_rolled_back`.
