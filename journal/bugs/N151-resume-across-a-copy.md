# N151: a deploy that copies a table resets unchanged queries

**Found by** an independent model that tested the operator's tools. On a quiet PostgreSQL database, a deploy read a further column, and a write
followed at once. An unchanged `count(*)` of a connected tab got a `query_changed` reset with the right rows.

**Cause.** The view resumes from a version before the switch, and the copy has no history there.

**Fix.** If the handle does not match at that version, the engine compares it with the result at the position at which the copy became complete.
A difference is exact from any result with the handle's checksum.

That left the tabs that had missed a change from before the switch. It included connected ones, whose view ends before it delivers its last change: 5 of 100 deploys
under continuous inserts. A `TRUNCATE`, which was suspected, is not needed. So the engine keeps the application from before each switch, and
evaluates the query on the replaced table, which the log retains. Since [N522](N522-copy-resets-connected-tabs.md), that is the first attempt. None of 120 such deploys then caused a reset.

**Tests.** `resume_an_unchanged_query_across_a_deploy_that_copies_its_table` and `resume_an_unchanged_query_that_missed_a_change_before_the_copy_of_its_table`
in `crates/livejoin/tests/postgres`.

An engine that had started after the switch lacked that application, and still reset the tab. A deploy's copy is now one of the table's [equal copies](../further-columns.md), which the
current application lists with their positions: `resume_across_a_missed_change_a_copy_and_a_restart`.

**Cost and limit.** The earlier applications remain for the other copies, as after a migration: up to two more evaluations, and 16 applications in memory.
