# A query publishes only proven intervals

**Problem.** The source reads the catalog ahead of the stream, and knows only its newest state. It applied that state to a backlog whenever it equalled the deployed
one, or when no live copy could hold the wait: [LEAK6](bugs/LEAK6-reverted-definition.md) and [LEAK7](bugs/LEAK7-definition-during-copy.md).

**Rule.** Each query has an LSN from which it is valid. An observation raises that LSN to its own if, against the previous observation, the query is new or has another
fingerprint, a dependency has another `xmin`, or a dependency has other index entries of invisible rows. The application lists the query as waiting until the log is there.

| Option | Outcome |
| --- | --- |
| Compare definitions' texts | Misses every reverted change |
| Wait after each start of a session, and store nothing | Sound and simpler, but each takeover would make every subscription with a policy resume. The checkpoint holds the evidence instead |
| Keep the old definition until the stream reaches the change | Needs the LSN of the change, which only an event trigger has, and none fires for roles. Continuous DDL can therefore starve a lagging query |
| Count every invisible row as unproven | A long snapshot elsewhere keeps such rows for hours. Only a count that has changed and is not 0 counts |
| The count alone | It is 1 both before `CREATE POLICY` commits and after the policy is dropped. The evidence also names the holders of the lock |
| `pg_stat_get_tuples_updated` for `pg_authid` | It lags by up to a minute, so it proves nothing, and each new password would delay every query. The source uses `xmin` if it may read that table, and otherwise [misses of its backend's catalog cache](bugs/LEAK6-reverted-definition.md). It also distrusts gaps of over 2 s |
| Distrust a gap at once | An idle database would cause a wait at each restart. It counts only once the stream has a commit from before its end that changes a row or the clock |
| Measure a gap by the timestamps of its commits | The first design, and wrong: a session with a replication origin chooses them, and a dropped origin leaves no message. A session now times its own checks, and the cursor passes the last one's time, by PostgreSQL's clock, to a successor, for about 33 bytes per record. A quiet database writes no cursor, so a commit during its handover causes a short wait |
| Let a new query wait after its deploy | The command would return before the query serves, and below cluster version 13 unchanged queries would wait. The deploy waits instead |
| Bound resumes in the engine | Not needed. A difference starts only from a result with the client's keyed checksum, and a fetch is answered at or above the deploy that ended the wait. A rewind below that deploy makes all tables wait |

**Before the upgrade is finalized,** gateways of release 12 ignore `waiting_queries`. One table of each query waits instead, the one with the fewest readers.
A query without any table cannot wait then.

**What failed.** The first random test paused the source inside a catalog read, whose locks then blocked the test's next migration. It now pauses between transactions.
Three cases in one scripted test passed on `540a432`, because a copy or another query's wait covered each of them. Each now has its own test with a long backlog.
With `member = ANY(...)`, the planner filtered a whole index of `pg_auth_members`, so every membership of the server counted as hidden. The count now scans by equality.

**Cost.** The median duration in ms of the check before each batch, from PostgreSQL 15's log, in three alternating runs on a machine with a load of 30 to 50.
The checks have a fixed share of a core, so under a steady load the batches of the first application are about half again as far apart.

| Application | `540a432` | With the evidence |
| --- | --- | --- |
| The 11 queries of `definitions.rs`, with 24 dependencies | 2.19, 2.08, 2.58 | 3.50, 3.34, 3.36 |
| One query without definitions | 1.47, 1.59, 1.33 | 1.55, 1.61, 1.55 |
