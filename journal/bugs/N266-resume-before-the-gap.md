# N266: a resume before the first commit got a lower version

**Found by** an independent model that tested the fix of [A16](A16-restored-disks.md).

**Symptom.** After an unannounced restore, a tab that showed a lost commit got `unknown_history` at a lower version, instead of `rewind`.

**Cause.** The gap is written on demand, and a resume did not demand it. The engine took a token above the head for one of another log.

**Fix.** The engine awaits the next record, and holds such a resume while the writer is unknown or has yet to store its gap. The same tester noted that
a default restore failed if forks had passed the clock. It now takes the backup's next timeline.

A held resume occupies a fetch slot, so the engine gives up after 10 s, and the bug remained while no primary ran. The gateway now takes back a resume from above
all its links while no writer attests that one of them is current. It requests it again once the log has passed the token, or a writer is active.

**Tests.** `reset_a_tab_at_a_higher_version_before_the_first_commit_after_a_restore`, `lower_no_version_after_a_restore_while_no_primary_runs` and
`send_no_fetch_for_a_token_above_the_log_while_no_writer_is_active`.

**Cost.** Without an active writer, a token above the head is not answered, nor are the other entries of its `subscribe`.
