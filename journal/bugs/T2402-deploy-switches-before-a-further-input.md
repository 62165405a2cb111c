# T2402: a deploy switches before the engines have loaded a further input

**Found by** an independent model that tested deploys.

**Symptom.** With 2M rows, a deploy changed a query to join a table that no query read, or to read its own table replicated, through a lookup without the tenant. The reply came 2 to 8 s before the
query answered, and its tabs were `stale` for 3 to 9 s. In the second case the deploy first waited 5 to 10 s for a further column of the partitioned inputs, in which no query reads it.

**Cause.** [Preloading](../further-columns.md#design) only widened inputs that existed. The announcement omitted a table that the current queries did not read. Its keys were table
ids, so it could not name a replicated input beside the partitioned ones.

**Fix.** `Schema::upcoming_inputs` names each input by its table and kind, including a new routing and a source's staged copy, which keeps its id at the switch. An engine leases those that it will own
(`crates/engine/src/preloads.rs`), and reports them like stale inputs, so the writer's approval waits for them. A lease affects neither readiness nor availability, and expires if the deploy is abandoned.

**Wrong guesses.** Four loads at a time, as for further columns, needed over 45 s for 10,000 small streams. The number now rises to 128 while the finished inputs are small, which took 3 s.
The inputs that the store sorted also counted as loading, so an engine without views was not ready, and the writer would not have waited for it.

**Results.** The finder's script, with 2M rows, in a debug build on a shared machine, once each: the slowest delivery was 0.01 to 0.02 s with the simulated primary and 0.36 to 0.46 s with PostgreSQL, for both cases.

**What remains.** A further index is built only after the switch: 3 to 5 s for 2M rows in one input, whether or not that input is new. An engine would have to compile
the pending queries to know their indexes, and the store would have to report its builds. The expected failure is `build_a_further_index_before_its_deploy`.

**Cost.** The deploy takes as long as the load. A source builds the routings of a further table only after the switch, so engines first load that table whole, as before.

**Tests.** `load_a_further_input_before_its_deploy`, which was the expected failure, and `scaled_down/further_inputs.rs` in `crates/simulation`. The deploy in the tests of T2004, T2403 and O1 relied on the
widening of an input in which no query read the column. It now has a query that does.
