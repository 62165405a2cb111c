# `up` was ready before its source followed PostgreSQL

**Found by** `report_a_lost_commit_of_an_unpublished_table_as_rewound`, which failed once on a contended host. With six copies of it on one core, 3 of 24 runs failed.

**Symptom.** After a restart on a restored database, `up` wrote `cluster.json`. The mutation id of a commit that followed then got `outcome_unknown`.

**Cause.** Every source starts as a standby, and a standby is ready once it has checked that it could take over. If that check ended before the log granted the epoch, `up` saw
every node ready while none was active. The source then found that the slot did not replay its anchor, and reloaded. The commit was part of that snapshot, so it was never decoded.
The source's answer was the documented one, and its continuity proof has no race. With the simulated primary, the same gap gave the first write status 503.

**Fix.** `up`, `dev` and `demo` also wait until a writer answers `/v1/status`, which a source does only once a commit of its stream is durable.
Since [T1301](T1301-readiness-depends-on-the-admin-token.md), they read that state from `/metrics`.

Making a standby unready until another writer is active was rejected: the loss of the active writer would then also remove its successor from a load balancer.

**Test.** `confirm_a_commit_that_follows_the_start_of_a_cluster_whose_source_is_still_a_standby` delays the epoch with `--standby-delay`. It gets `outcome_unknown` without the fix.

**Cost.** One request at each start.
