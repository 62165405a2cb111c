# N280: primaries served an empty database after an interrupted restore from a pipe

**Found by** an independent model that tested the newest fixes.

**Symptom.** A restore was interrupted while it read its pipe. The primaries then started, without rows.

**Cause.** The support for pipes copied the input before the log was marked, which reopened
[A18](A18-restore-interrupted-in-verification.md).

**Fix.** The log is marked before a pipe is read, and a signal ends the copy.

**Test.** `refuse_a_log_whose_restore_was_killed_while_it_read_a_pipe`.

**Cost.** A restore from a pipe takes one more writer epoch.
