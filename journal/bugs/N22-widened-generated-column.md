# N22: a widened generated column differs from PostgreSQL

**Found** by an independent model that tested the PostgreSQL source.
After `numeric(10,2)` became `numeric`, PostgreSQL kept 1.90, and livejoin computed 1.8981.

**Cause.** A stored value need not equal its expression.

**Fix.** Such a change already causes a copy, which also reads the stored values and keeps those that differ. An update that changes an input
computes the value, as PostgreSQL does. Any other update of such a row is ambiguous, since `SET net = net` computes it again and the stream does not
show that. The table is then copied again.

The first fix failed the copy while a value differed, so the table or a whole reload waited. The first remedy, `SET value = DEFAULT`, did not repair the
value on PostgreSQL 15. A review found that the second fix missed an omitted TOAST input after a takeover.

**Tests.** `deliver_a_commit_after_a_stored_generated_column_is_widened`, which replaces a test that expected the wait, and
`follow_the_update_of_a_stale_value_whose_large_input_the_log_lacks`.

**Cost and limits.** Each ambiguous update costs a copy and a reset, until `SET input = input` has run on all rows. A role without `SELECT` on the
generated column gets no check.

**Expected failure** for what remains: `follow_an_update_of_no_input_after_a_stored_generated_column_is_widened`.
