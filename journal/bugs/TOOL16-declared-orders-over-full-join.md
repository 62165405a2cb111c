# TOOL16: two declared orders over a `FULL JOIN` are refused

**Found by** an independent model that compared queries with PostgreSQL.

**Symptom.** Each declared field worked alone. An order by two ended with `invalid_params`: "no deployed index serves them".

**Cause.** `plan_prototypes` plans each order field alone and all of them together, and engines store the indexes and columns of those plans. Over a `FULL JOIN`, the plan
of a subset needs a layout that none of them has.

**State.** Open. No fix has been attempted. The other half of this report, the refused alias of `jsonb_array_elements`, is fixed.

**Test.** The expected failure `serve_two_declared_orders_over_a_full_join` in `crates/dataflow`.
