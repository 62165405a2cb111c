# N1014: a lost commit was confirmed if the restored WAL passed the log's head while the source connected

**Found by** an independent model that tested the fixes of restores. It is older than those.

**Symptom.** A restore of PostgreSQL's disk lost only a commit of an unpublished table. Under a steady writer, the source resumed without a reload in one of 8
restores, and confirmed that commit.

**Cause.** A session compared the end of the WAL with the log's head twice. The first comparison failed, so it skipped the check of the WAL above the anchor, which only
a resume needs. By the second, new commits had moved the WAL past the head, so it resumed.

**Fix.** Both comparisons use the end of the WAL at the session's start. Keeping the first failure for later sessions was rejected: it would force a reload after the URL
had briefly named another server.

**Test.** `report_a_lost_commit_as_rewound_if_the_wal_passes_the_head_while_the_source_connects` in `crates/livejoin/tests/postgres`.

**Cost.** None.
