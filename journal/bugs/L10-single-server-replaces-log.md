# L10: one log server switches the cluster to an empty log

**Found by** an independent model that tested the operator's procedures.

**Symptom.** A replacement server whose list named only itself created a new log. Primaries, engines and gateways switched to it,
served an empty database, and acknowledged commits there.

**Cause.** A reader accepted another log from whichever server carried its feed, and a writer accepted an epoch from any server.

**Fix.** Each server reports its log's id once per link. A reader follows a log, also at its start, only if two of its servers report
it and one of them has a quorum. Servers of other logs count as unhealthy, so they serve no feed, part or load. A writer requests
epochs only in the log that its replica has chosen ([A15](A15-primary-of-lost-log.md)).

**Rejected.** Readers keep no list of superseded logs. If the servers hold an earlier log again, the operator has put their directories
back, and refusing it would stop the cluster.

**Test.** `log_identity::ignore_a_single_server_that_holds_another_log` in `crates/primary`.

**Cost.** A starting node must reach two log servers instead of one. The link protocol has a new message.
