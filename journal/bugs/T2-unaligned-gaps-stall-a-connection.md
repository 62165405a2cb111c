# T2: several large, busy views stall their connection

**Found by** an independent model that tested the core.

**Symptom.** Three views had 30 deltas of 380 to 600 kB per second each, on a gateway's link of 100 Mbit/s. A tab with all three and a small view got the small view's
commits after 3.3 to 4.8 s. Tabs with one large view got them within 0.8 s.

**Cause.** `ViewQueue::merge_deltas` ends each gap at the view's newest delta, so the gaps of several views cover all versions, and the connection finds a common one only
by chance. Suspension ignores gaps, so the views count as current.

**State.** Open. No fix has been attempted. A lane's skips end at multiples of a power of two, and these gaps could too.

**Test.** The expected failure `deliver_in_time_to_a_connection_with_several_busy_large_views` in `crates/simulation`.
