# N151: a deploy that copies a table resets unchanged queries

**Found by** an independent model that tested the operator's tools. On a quiet PostgreSQL database, a deploy read a further column, and a write
followed at once. An unchanged `count(*)` of a connected tab got a `query_changed` reset with the right rows.

**Cause.** The view resumes from a version before the switch, and the copy has no history there.

**Fix.** If the handle does not match at that version, the engine compares it with the result at the position at which the copy became complete.
A difference is exact from any result with the handle's checksum.

**Test.** `deploy_history::resume_an_unchanged_query_across_a_deploy_that_copies_its_table` in `crates/livejoin/tests/postgres`.

**Cost and limit.** One more evaluation before such a reset. A tab that has missed a change from before the switch is still reset.

**Expected failure** for what remains: `resume_an_unchanged_query_that_missed_a_change_before_the_copy_of_its_table`.
