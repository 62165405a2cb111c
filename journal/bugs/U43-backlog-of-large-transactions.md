# U43: large transactions accumulate in a backlog

**Found by** another model that [tested large transactions](../large-transaction-footprints.md#result).

**Symptom.** Subscriptions waited until the source had caught up: 114 s in one run, before a partial fix.

**Cause.** Only commits carry the slices of a large transaction, each of up to 4,096 rows. A backlog with few other commits brings rows faster than that.

**State.** Open. The partial fix lets every commit carry a slice.

**Test.** The expected failure `apply_a_backlog_of_only_large_transactions_as_they_arrive` among the PostgreSQL tests. Of 24 transactions, 17 were unapplied at once.
