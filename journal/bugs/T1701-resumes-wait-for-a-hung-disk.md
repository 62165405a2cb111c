# T1701: resumes waited without a bound for an engine whose disk writes hung

**Found by** an independent model that tested the core. It is also in `540a432`.

**Symptom.** All 400 resumes from before the engines' history waited for as long as one engine's disk hung, although the other replica was healthy.

**Cause.** The past rows go to temporary files. The engine reported neither those writes nor the reads of past rows as stalls, so the gateway never tried the other replica.

**Fix.** A gateway [also asks the other replica](../hedged-fetches.md) for a fetch that is overdue, whatever the cause.

**Tests.** `resume_from_the_other_replica_while_past_rows_cannot_be_written` in `crates/simulation`, and `hedging.rs` and `keep_every_result_exact_under_random_hedges` in `crates/gateway`.
