# MEM2: concurrent first results deadlocked an engine

**Found by** an independent model that tested the limits under stress.

**Symptom.** 160 tenants opened an aggregate over 10 MB each. None got a result or an error, and every other tenant got status 503.

**Cause.** All were admitted while the pool was empty. At 90% the engine stopped applying large responses, so no view could finish. None had the 262,144 rows from which a lane was ended.

**Fix.** Hydrations are charged, take turns, and are refused if they stay blocked. The gateway then tries the other replica. [The design](../memory-admission.md) has the rules.

**Test.** `answer_every_request_at_a_full_pool_and_recover_afterwards` in `crates/livejoin`; `open_a_refused_view_on_the_other_replica` in `crates/simulation`; `tests::memory` in `crates/dataflow`.

**Cost.** A large first result is refused from 85% of the pool.
