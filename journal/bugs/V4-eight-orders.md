# V4: a list with eight orders read its whole key, without a warning

**Cause.** The planner indexed up to eight orders that parameters select, but counted the order for any other value of the parameter among them.
Nothing reported a `LIMIT` that no index serves.

**Fix.** That order no longer counts. `livejoin check` warns of each `ORDER BY` with a `LIMIT` that reads whole keys, with its tables and its first sort key.
Three of the corpus's 50 queries get the warning: two order by an aggregate, and one by a table that is joined by its primary key.

**Test.** `report_orders_without_an_index` in `crates/sql`.

**Cost.** One more index for such a query.
