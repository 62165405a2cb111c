# U55: one tenant's large work exceeds the delivery limit

**Found by** the [benchmark's variants](../../docs/benchmarks/variants.md#skew). They have not run again since `540a432`, and no fix was attempted.

**Symptom.** A tenant's own deliveries took 2.4 to 4.2 s under `large-transaction` and `large-results`. Under `slow-search`, other tenants waited up to 4.7 s.

**Cause.** One engine thread indexes and evaluates all rows of a transaction after its commit. Under `slow-search` the acknowledgements were late, probably since the log servers shared a disk with the engine that scanned.

**Test.** The expected failure `deliver_a_large_transaction_within_2_s` in `crates/simulation`. No test shows the delay of other tenants: each simulated node has its own disk.
