# N240: each large commit recomputed aggregates whose table had grown

**Found by** an independent model that tested the fix of N121, which caused it.

**Symptom.** Ten views of sums were opened on an empty table, which grew to 600,000 rows. Each commit of 20,000 rows was then delivered
after 10 s instead of 0.4 s.

**Cause.** A record restarts its views once it has cost four evaluations. The cost of an evaluation was taken from the hydration and from
the stored rows, and an aggregate stores none. The restart did not correct the estimate.

**Fix.** The estimate includes the rows that scans currently pass to aggregates, and those that lookups count. One pass of the scans'
changes through the plan never counts as repeated work. A restart of all views replaces the measured cost. Only the choice between two
exact methods changes.

**Failed attempt.** Exempting all changes that the inputs emit brought N121 back, because a count lookup emits the repeated changes itself.

**Tests.** In `dataflow`: `update_an_aggregate_incrementally_after_its_table_has_grown`,
`update_a_count_lookup_incrementally_after_its_table_has_grown`, `evaluate_only_the_new_subqueries_after_their_table_has_grown` and
`correct_the_estimate_after_a_restart_that_read_many_filtered_rows`.

**Cost.** 8 bytes per view and subquery binding. Rows that a filter rejects are not tracked, so a record with repeated work can cause one
restart that costs more than estimated.
