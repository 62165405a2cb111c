# N845: a deploy set `now()` to the clock of a replication origin

**Found by** an independent model that tested the fix of N825.

**Symptom.** Commits whose origin was 10 minutes ahead arrived during a deploy, migration or large transaction. A query for the last 5 minutes became
empty.

**Cause.** A deploy took the time of the next commit without the limit of N825.

**Fix.** Commits and deploys get their time from one function.

**Test.** `keep_recent_rows_after_a_migration_between_commits_whose_origin_is_ahead`, on real processes.

**Cost.** None.
