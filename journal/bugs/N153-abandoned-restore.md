# N153: abandoning a restore lowered versions

**Found by** an independent model that tested backups.

**Symptom.** After a restore, the operator returned to the original directories, which were on timeline 1. The gateway served `[1, 1]` after a
higher timeline, and a wait for a commit of the abandoned log got no answer.

**Cause.** A log on timeline 1 counted as a new database, which is not [forked above the served timeline](A17-restore-lowers-versions.md).

**Fix.** A gateway also announces the logs that it has left. Neither it nor an engine takes one of those for a new database.

**Test.** `fork_the_original_log_above_an_abandoned_restore` among the operations tests.

**Cost.** One field in the link protocol, and a fork without a loss at each such return.
