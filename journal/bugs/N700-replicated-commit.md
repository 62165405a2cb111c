# N700: a commit with a replication origin disproves the history

**Found** by an independent model that tested the PostgreSQL source.
The primary subscribed to a table of another server. After a switchover without loss, a surviving commit was `rewound`.

**Cause.** `pgoutput` sends the origin's time, which ends the commit record. The WAL proof searched only the record's first 48 bytes.

**Fix.** It also searches the last 16 bytes.

**Test.** `recognize_a_replicated_commit_by_the_time_of_its_origin`.

**Regression.** That time also attributed the commit to a run: [N824](N824-origin-time-confirms-a-lost-commit.md).
