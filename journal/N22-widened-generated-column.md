# N22: a widened generated column differs from PostgreSQL

**Found** by an independent model that tested the PostgreSQL source.
After `numeric(10,2)` became `numeric`, PostgreSQL kept 1.90, and livejoin computed 1.8981.

**Cause.** A stored value need not equal its expression.

**Fix.** A copy also reads the stored values, and fails with the remedy while one differs. Such a change already causes a copy. Keeping PostgreSQL's
value cannot be exact: `SET net = net` computes it again, and the stream does not show that. The first remedy, `SET value = DEFAULT`, did not
repair the value on PostgreSQL 15.

**Test.** `wait_while_a_stored_value_differs_from_its_expression`.

**Cost.** The table's queries, or a whole reload, wait for that update. A role without `SELECT` on the generated column gets no check.

**Expected failure** for what remains: `deliver_a_commit_after_a_stored_generated_column_is_widened`.
