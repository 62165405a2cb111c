# N471: the send window barely grows on a long round trip

**Found by** an independent model that tested the links.

**Symptom.** Without a bandwidth limit, a delta of 1.5 MB took 2.7 s at a round trip of 350 ms, and one of 400 kB 9 to 15 s at 700 ms.

**Cause.** The window of [N363](N363-backlog-of-results.md) grew by `(base + 150 ms) / round_trip` per round trip, with a base of at most
500 ms. That is 1.43 at 350 ms, and below 1 above 650 ms.

**Fix.** A transfer on an idle link begins with a `Ping` ahead of its bytes, whose round trip raises the bound of the base, up to 1.5 s.
Until a pong shows a queue of 75 ms, the window grows up to fourfold per round trip. On real processes, the two deltas take 1.3 and 1.8 s.

**Failed attempt.** Keeping a measurement while pings are unanswered failed the existing test of its expiry.

**Still open.** After 1 s without a pong the window is 32 KiB again, so 3 MB need 2.5 s at 700 ms. Above 1.65 s the window does not grow.

**Tests.** `deliver_a_large_delta_within_2_s_over_a_long_round_trip`, `keep_the_queue_delay_below_1_s_during_slow_start` and the expected
failure `deliver_3_mb_within_2_s_over_a_round_trip_of_700_ms` in `crates/engine`.

**Cost.** One more `Ping` per transfer. Slow start can exceed the target queue delay of 150 ms; in the model the delay stays below 1 s.
