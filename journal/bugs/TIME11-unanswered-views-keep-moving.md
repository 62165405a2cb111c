# TIME11: unanswered views keep moving between two busy engines

**Found by** an independent model that wrote the expected failure of [TIME7](TIME7-restart-of-all-engines.md). It was seen only in the simulation.

**Symptom.** Two engines restarted with 66 views, whose evaluation takes about 5 s, under a twentieth of their commit capacity. After 120 s no tab was current, and the views had moved 4,389 times.

| Views; rows of each | Time per row | Current after |
| --- | --- | --- |
| 50; 100 | 500 µs | Not within 120 s |
| 50; 500 | 100 µs | 18 s, and over 1,475 moves |
| 250; 100 | 100 µs | 7.5 s |
| 100; 1,000 | 25 µs | 5 s |

Each row is the same work, so the effect needs long polls. Real rows take far less time, so it may need an engine that is starved of CPU time.

**Cause,** from the code. The engine that works on the fetches lags, and the other one is idle. `move_to_route` moves each view without an answer to the healthier one, which discards its work, and the roles swap.

**A failed fix.** A view without an answer could leave a lagging engine only twice. The test then still counted 12 moves per view in 20 s, probably from engines that count as stalled, which a view must be able to leave.
It was not kept.

**Test.** The expected failure `move_each_view_at_most_4_times_after_a_restart_of_both_engines` in `crates/simulation`.
