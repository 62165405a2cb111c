# N655: a burst of deltas during a first result is sent whole

**Found by** an independent model that tested the promises, after the fix of [N549](N549-large-deltas-restart-a-first-result.md), which caused it.

**Symptom.** While 12 MB crossed a link of 20 Mbit/s, 40 commits rewrote the same 2 MB of that result. The tab caught up after 38 s, and another tenant's
first result of 1 MB took 37 s. Before that fix, they took 8 and 9 s.

**Cause.** Up to 256 MiB of deltas queue behind an answer, and a link takes no large result until they are below 4 MiB. Since the fix of
[N651](N651-backlog-behind-a-first-result.md), further large deltas do not end that backlog either, unless it grows.

**Fix.** The deltas are [merged while they wait](../large-bodies.md).

**Test.** `answer_another_tenant_after_a_first_result_with_a_burst_of_deltas` in `crates/simulation`.
