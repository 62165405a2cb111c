# PG10: an open load delayed the truncation before it

**Found by** an independent model that tested the source under faults.

**Symptom.** After a large `TRUNCATE`, the table waited until the next large transaction ended, and its rollback reset the subscriptions.

**Cause.** While the truncation's deletes were staged, a large transaction wrote its uncommitted rows to the same stage, which could then neither finish nor undo them.

**Fix.** A transaction joins a stage only during a copy, or beside an uncommitted truncation. Otherwise its writes are kept apart, as without a stage. If it commits first,
its slices pass through the stage, and a further truncation replaces them.

**Tests.** `deliver_a_large_truncation_while_the_next_large_transaction_is_open` and `follow_loads_and_truncations_that_arrive_during_the_deletes_of_a_truncation`.

**Cost.** The load's rows are written to the source's disk once more.
