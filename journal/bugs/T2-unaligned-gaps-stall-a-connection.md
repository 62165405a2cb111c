# T2: several large, busy views stall their connection

**Found by** an independent model that tested the core.

**Symptom.** Three views had 30 deltas of 380 to 600 kB per second each, on a gateway's link of 100 Mbit/s. A tab with all three and a small view got the small view's
commits after 3.3 to 4.8 s. Tabs with one large view got them within 0.8 s.

**Cause.** `ViewQueue::merge_deltas` ends each gap at the view's newest delta, so the gaps of several views cover all versions, and the connection finds a common one only
by chance. Suspension ignores gaps, so the views count as current.

**Fix.** A merge ends at the position that is a multiple of the highest power of two, as a lane's skip does. Views change at different records, so that alone gives no common
version. The next gap therefore starts at the record before the view's next delta, and the engine announces it before that delta's bytes. The protocol is unchanged.

**Wrong guess.** The first version still stalled for 7 s. Aligned ranges often have two deltas, whose merge missed the required half by its headers. A merge must now save a third.

**Result.** The slowest delivery in the simulation, at 2 MB/s, to a tab with one, two and three large views:

| Delta | Without the alignment | With it |
| --- | --- | --- |
| 300 kB | 1.1, 9.0 and 8.6 s | 1.5, 1.9 and 2.0 s |
| 600 kB | 1.9, 7.2 and 7.2 s | 2.7, 3.5 and 3.6 s |

**Cost.** A tab with one such view waits up to 40% longer.

**Still open.** A common version comes about every second merge, so a tab lags by about four merges of all the link's views, where two are the minimum. A boundary that the views of one link
agree on would reach that, but not across engines; it was not built. If a view gains over `--max-view-buffer-bytes` during that wait, the gateway fetches it again, and the tab waits for 3 to 5 s.

**Tests.** `deliver_in_time_to_a_connection_with_several_busy_large_views`, `deliver_in_time_to_a_connection_with_several_busy_views_of_medium_deltas` and the expected failure
`deliver_in_time_to_a_connection_whose_busy_views_fill_their_buffers` in `crates/simulation`.
