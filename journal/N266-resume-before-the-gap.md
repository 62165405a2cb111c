# N266: a resume before the first commit got a lower version

**Found by** an independent model that tested the fix of [A16](A16-restored-disks.md).

**Symptom.** After an unannounced restore, a tab that showed a lost commit got `unknown_history` at a lower version, instead of `rewind`.

**Cause.** The gap is written on demand, and a resume did not demand it. The engine took a token above the head for one of another log.

**Fix.** The engine awaits the next record, and holds such a resume while the writer is unknown or has yet to store its gap. The same tester noted that
a default restore failed if forks had passed the clock. It now takes the backup's next timeline.

**Test.** `reset_a_tab_at_a_higher_version_before_the_first_commit_after_a_restore`.

**Cost.** Without an active primary, a token above the head is answered after 10 s, and still with `unknown_history`.

**Expected failure** for what remains: `lower_no_version_after_a_restore_while_no_primary_runs`.
