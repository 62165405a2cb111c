# TIME2: the catch-up after a long lag of an input takes over 10 s

**Found by** an independent model that tested the limits under load.

**Symptom.** No engine received one table for 130 s, at 8,000 commits/s. The last view was current 27 s after the end of the fault.

**Cause.** `fetch_missing_parts` asked again for a missing part after `RETRY_DELAY_PER_PART` times the number of missing parts: 21 s for a million. Nothing advanced those
retries when parts arrived again.

**Fix.** Every retry is due after 200 ms. They are paced at the same 20 µs each, except for one that sends the only requests for a part which a replica has. So waiting costs the
same share of the thread, and parts that become available are requested at once.

**Test.** `fetch_the_parts_of_a_long_lag_within_10_s` in `crates/reader`.

The case above then took 9.3 s (one run, on a shared machine), of which the engines computed for 8.3 s. Each part was requested from all three replicas. Its first request now goes to one, which was not timed.

On three busy cores it still took 9 to 16 s. A profile showed 63% of an engine's time in the binary search for a part's record, whose probes miss the cache.
The search now interpolates first. `find_evenly_spread_keys_with_few_probes_and_any_with_a_bounded_number` in `crates/progress` counts at most 6 reads among 5,000 records, instead of 14.
The case then took 4.6 s, with 3 to 4 s of CPU time per engine instead of 8 s (one run, on a shared machine).
