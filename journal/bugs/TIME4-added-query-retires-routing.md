# TIME4: a deploy that only adds a query stalls an unchanged join

**Found by** an independent model that tested the core.

**Symptom.** A join read a routing of 4M users. A deploy added `WHERE id = ANY(:ids)` on that table, and the join waited 4 s.

**Cause.** The new query needs the whole table, so no query requires the routing any more, and `plan_routings` retires it in the same record. The join then waits until
the engines have loaded the table.

**Fix.** A routing that queries read stays for as long as they have its route, unless it exceeds its budget (`Application::list_routings_after`). The same mistake was in
`list_replicated_routes`: one new route that was not worth a routing retired all those of its table.

Retiring it later, once the engines have the table, would still end the join's views on both replicas, and no step may wait for all engines.

**Cost.** The writer keeps maintaining that routing, as before the deploy, and engines hold its rows beside the table's.

**Test.** `deliver_to_a_routed_join_while_a_query_is_added` in `crates/simulation`.
