# O10: a crash just after a deploy causes a reload

**Found** by an independent model that tested the PostgreSQL source. Every subscription was reset.

**Cause.** The deploy record was the log's head, and had no checkpoint.

**Fix.** Since `953ba5e` a checkpoint precedes each deploy, and `Cursor::precedes_deploy` keeps it valid at the deploy.

**Test.** `continue_without_a_reload_after_a_crash_with_a_deploy_as_the_head_of_the_log` in the simulation, which fails without that flag.
The script that showed the bug got no reset in four attempts.

**Cost and limits.** One position per deploy.
