# N521: the newest edit was ignored if an older directory's deploy had waited

**Found by** an independent model that tested the fix of N262.

**Symptom.** One source's directory waited for a migration, and a standby started with newer files meanwhile. After its takeover, the older files
stayed in use.

**Cause.** The deploy stored the source's age at its activation. The standby compared that with its own age at the deploy.

**Fix.** The age is taken when the application is added to the log, also for the first deploy.

**Test.** `deploy_a_directory_that_was_read_while_an_older_one_waited` in `crates/postgres`.

**Cost.** None.
