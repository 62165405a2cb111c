# J1: a live update could wait for memory for ever

**Found by** an independent model that reviewed the engine's code.

**Symptom.** From 90% of the pool, a view whose update needed a large key from the disk stalled, and its engine reported no stall.

**Cause.** The gate for large responses did not exempt urgent reads.

**Fix.** Every response is applied, urgent ones first. If updates grow the views beyond the pool, those of the largest tenants end.

**Test.** `answer_every_request_at_a_full_pool_and_recover_afterwards` in `crates/livejoin`, whose page reads from the disk during an import at a full pool.

**Cost.** None known.
