# TIME2: the catch-up after a long lag of an input takes over 10 s

**Found by** an independent model that tested the limits under load.

**Symptom.** No engine received one table for 130 s, at 8,000 commits/s. The last view was current 27 s after the end of the fault.

**Cause.** `fetch_missing_parts` asks again for a missing part after `RETRY_DELAY_PER_PART` times the number of missing parts: 21 s for a million. Nothing advances those
retries when parts arrive again.

**State.** Open. No fix has been attempted.

**Test.** The expected failure `fetch_the_parts_of_a_long_lag_within_10_s` in `crates/reader`. The last request follows after 20.8 s, and after 0.24 s at 100 commits/s.
