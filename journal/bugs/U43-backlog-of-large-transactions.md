# U43: large transactions accumulate in a backlog

**Found by** another model that [tested large transactions](../large-transaction-footprints.md#result).

**Symptom.** Subscriptions waited until the source had caught up: 114 s in one run, before a partial fix.

**Cause.** Only commits carry the slices of a large transaction, each of up to 4,096 rows. A backlog with few other commits brings rows faster than that.

**Fix.** Every commit carries a slice while a table has two unapplied transactions. The source also counts the large writes that arrive meanwhile, minus those slices. Before the next large
commit, it applies that excess in empty commits of its own, at the unused LSNs before it.

| Rejected | Reason |
| --- | --- |
| Apply the whole queue before each large commit | Parallel imports that commit together would stop all other commits for seconds. Their rows arrive before the queue exists, so they have no excess |
| One slice for each batch without a commit | A batch can have ten times the rows of a slice |

**Tests.** `large_backlogs.rs`. Of 24 transactions, 17 were unapplied at once, and now at most 3.

**Cost.** Other commits at the end of such a backlog arrive later, by the time of those slices. A keepalive just before the large commit can leave too few LSNs, and the queue then grows by one.
