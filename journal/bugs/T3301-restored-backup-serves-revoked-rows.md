# T3301: the restored backup of a PostgreSQL log served revoked rows

**Found by** an independent model that tested the core, from the code, and reproduced by the test below. `540a432` has the same code.

**Symptom.** A row left a user's result after `livejoin backup`. After `livejoin restore`, a query that controls access in its own `WHERE` returned that row again, until a source had reloaded the database.

**Cause.** [T2301](T2301-rewind-restores-access-without-a-guard.md) makes every table wait if the source's fork discards a position. A restore discards them before the source starts, and the source then forks at the head.
Guards and policies were safe, since they need a version that is under 30 s old.

**Fix.** The same rule: the restore deploys the application of a PostgreSQL source with every table waiting. The source always reloads after a restore, and its snapshot ends the wait.

**Test.** `serve_no_revoked_rows_from_a_restored_backup_of_postgres` among the operations tests.

**Cost.** After such a restore, nothing is served until the reload ends, as with a new log. The simulated primary is not affected: its backup is the database.

**Limit.** The rule does not cover [log disks that return to older copies](A16-restored-disks.md).
