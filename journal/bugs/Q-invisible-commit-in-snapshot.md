# A snapshot has a commit that PostgreSQL's sessions do not see

**Found** as a lead by an independent model that tested the PostgreSQL source, and reproduced by the test below.
Clients got a row whose commit still waited for a synchronous standby.

**Cause.** A slot's snapshot has every flushed commit, and the fix of [A9](A9-invisible-commit.md) covered only the stream.

**Fix.** The snapshot is read once an ordinary snapshot sees all its transactions.

**Test.** `scan_a_snapshot_only_once_its_commits_are_visible`.

**Cost and limits.** Such a reload waits for the standby.
