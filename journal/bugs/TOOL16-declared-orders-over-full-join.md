# TOOL16: two declared orders over a `FULL JOIN` are refused

**Found by** an independent model that compared queries with PostgreSQL.

**Symptom.** Each declared field worked alone. An order by two ended with `invalid_params`: "no deployed index serves them".

**Cause.** `plan_prototypes` plans each order field alone and all of them together, and engines store the indexes and columns of those plans. Over a `FULL JOIN`, the plan
of a subset needs a layout that none of them has.

The plan that sorts was meant to need no index. But the limit also moves into each branch of the join's union, where the order has other variables, so those branches still read an index.

**Fix.** A shape's last candidate reads no index for any such limit. Its inputs are deployed only for a query whose sorting plans need different indexes, and shapes that were served keep
their candidates. The other half of this report, the refused alias of `jsonb_array_elements`, was fixed earlier.

**Tests.** `serve_two_declared_orders_over_a_full_join` in `crates/dataflow`. `serve_every_declared_order_over_outer_joins_and_unions` compares 1,575 shapes with the same queries as plain SQL.

**Cost.** Such a query can have one more index per table.
