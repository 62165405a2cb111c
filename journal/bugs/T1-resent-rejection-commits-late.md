# T1: a resent pipeline applied a transaction after a later one

**Found by** an independent model that tested the core.

**Symptom.** With pipelines of "delete a row; insert it", 30 of 11,955 acknowledged inserts were missing after six crashes of the primary.

**Cause.** A rejected transaction left no trace. If the answers were lost, the documented resend replayed the later commit, and executed the rejected one again, now with success.

**Fix.** The rejection of a pipelined transaction with a key is stored under that key, in the next commit, and is replayed. It needs cluster version 13.

**Rejected.** A commit of its own, which would give rejections positions. A separate key, which would cost every commit a second lookup.

**Tests.** `replay_the_rejection_of_a_pipelined_transaction_that_a_commit_has_followed`.

**Cost.** The same operations with the same key get the same error for 5 minutes. A new attempt needs a new key.
