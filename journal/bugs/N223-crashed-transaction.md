# N223: a transaction that a crash has ended stalls its table

**Found** by an independent model that tested the fixes of the PostgreSQL source.
The table waited 21 s, or as long as an older prepared transaction existed.

**Cause.** PostgreSQL 15 streams it after the restart, and reports its abort only once no older transaction is open.

**Fix.** The changes of a streamed transaction that has ended without a commit are dropped. The first attempt did that only in the batch with the Stream
Start, but a segment spans many.

**Test.** `ignore_the_streamed_changes_of_a_transaction_that_a_crash_has_ended`.

**Cost and limits.** One query per batch of a streamed transaction that has already ended.
