# T2402: a deploy switches before the engines have loaded a further input

**Found by** an independent model that tested deploys. It is open.

**Symptom.** With 2M rows, a deploy changed a query to join a table that no query read, or to read its own table replicated, through a lookup without the tenant. The reply came 2 to 8 s before the
query answered, and its tabs were `stale` for 3 to 9 s. In the second case the deploy first waited 5 to 10 s for a further column of the partitioned inputs, in which no query reads it.

**Cause.** [Preloading](../further-columns.md#design) only widens inputs that exist. `ApprovalConfig::list_upcoming_columns` drops a table that the current queries do not read. Its keys are table
ids, so it cannot announce a replicated input beside the partitioned ones.

**State.** No fix was tried. The schema would have to announce inputs by their kind, and engines would have to own and load them without a query, and report that to the monitor.

**Test.** The expected failure `load_a_further_input_before_its_deploy` in `crates/simulation`, for a further table.
