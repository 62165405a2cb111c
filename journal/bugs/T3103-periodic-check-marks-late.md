# T3103: old rows are marked up to 0.2 s late (open)

**Found by** `scripts/postgres_history`, with seed 3102 on PostgreSQL 18 and an overloaded machine: five subscriptions got `stale` 2.032 s after a commit that they lacked. A deterministic test confirms it.

**Cause.** A gateway compares the lag of its connections with 2 s once in 200 ms. A message with results is checked as it is sent, so only a connection that gets none is marked late.
The lag counts from the last attestation, which usually precedes the missing commit by enough to hide this.

**Why it is open.** The fix is a threshold of 1.8 s for the periodic check, or a check at the exact deadline. The first also marks results that arrive within the promised 2 s, and narrows the round trips
that count as current ([N920](N920-round-trip-of-the-primary-counts-as-lag.md)). The second needs a deadline per connection. Neither was built or measured, and the checker keeps its 2 s, so it can report this again.

**Test.** The expected failure `report_staleness_within_2_s_of_a_stall_at_any_time_between_two_checks`.
