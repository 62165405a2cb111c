# N40: a deploy of another fan-out route hangs every primary

**Found by** an independent model that checked recorded histories.

**Symptom.** A table was replicated because a deployed query reached it from a much larger one. A deploy replaced that query by one whose
route was worth a routing. The primary looped at 100% CPU, and so did the standby after the retry.

**Cause.** The deploy waited for the routings of its own plan. Meanwhile the primary built those of the old and the new queries together,
and in that plan the table stayed replicated. No backfill started, so the deploy was resumed and postponed again within one poll.

**Fix.** A deploy waits only for routings that the interim plan builds. The others are built after it, as for a table that has grown.
Until then the query reads the replicated table, with the same result.

**Test.** `deploys::deploy_a_fan_out_route_to_a_table_that_the_current_queries_replicate` in `crates/primary`, which did not end before.

**Cost.** None.
