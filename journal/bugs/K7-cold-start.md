# K7: a cold start takes longer than its limit at peak (open)

**Found by** [the check of the guarantees](../promise-check.md).

**Symptom.** After all machines lost power, the first commit took 33 to 38 s at 17M rows, at `8fbafc3`. By extrapolation it takes
2.4 minutes at peak, against a limit of 60 s. Runs at full size took [121 s](../full-size.md) and [107 s](../full-size-verification.md).

**Cause.** The simulated primary keeps its rows only in memory, and [loads all of them](../row-store.md#loading-after-a-cold-start) before it commits.

**Fix.** None was tried.

**Test.** `bound_the_rows_that_a_cold_start_loads_before_its_first_commit` in `crates/simulation` is the expected failure. It counts
the loaded bytes, and not the time.
