# TIME4: a deploy that only adds a query stalls an unchanged join

**Found by** an independent model that tested the core.

**Symptom.** A join read a routing of 4M users. A deploy added `WHERE id = ANY(:ids)` on that table, and the join waited 4 s.

**Cause.** The new query needs the whole table, so no query requires the routing any more, and `plan_routings` retires it in the same record. The join then waits until
the engines have loaded the table.

**State.** Open. No fix has been attempted. The routing would have to stay until the engines have the table.

**Test.** The expected failure `deliver_to_a_routed_join_while_a_query_is_added` in `crates/simulation`. With `id = :id`, the join is never stale.
