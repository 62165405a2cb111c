# N222: a commit without surviving rows becomes the anchor

**Found** by an independent model that tested the fixes of the PostgreSQL source.
A reconnect right after it reloaded all tables.

**Cause.** The rows of an unreported rollback counted as changes, but the replay omits an empty transaction.

**Fix.** A commit whose writers are all aborted counts as empty.

**Test.** `treat_a_commit_whose_changes_were_all_rolled_back_as_empty`, which does not reconnect.

**Cost and limits.** One more query after such a rollback.
