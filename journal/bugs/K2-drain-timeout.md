# K2: drains time out in a rolling restart of engines

**Found by** [runs under load](../recovery-under-load.md#rolling-restarts-not-solved), in one of which deliveries stalled for 20 s.

**Cause.** A drain ended after 20 s, although it was still handing over about 2,000 views per second. The rest then failed over to cold replicas at once.

**Fix.** A drain continued while it handed over a tenth of its remaining views in each 20 s. The files in `deploy` allow 180 s.

Each row is one run of `livejoin bench --scale 0.15 --history-scale 0 --engines 3 --gateways 6 --fault 3s:rolling-restart:engine`, with a core per
engine on a busy machine, and with the fixes of [C5](C5-takeover-delays-healthy-engines.md).

| Build | Drains (s) | Slowest delivery (s) |
| --- | --- | ---: |
| Before | 8, timed out, timed out | 3.9 |
| Longer drains | 8, 31, 17 | 6.3 |
| Final | 5, 17, 18 | 0.25 |

In the second run, the restarted engine got views of partitions that it was still loading, and they lagged for 6 s. By the code, their reads waited for
the sort of the rows, which the first fix of C5 no longer reported during a takeover. It is reported again. One run does not prove that this was the only cause.

**With standbys,** the other engines first load the partitions, and only churn lowers the count meanwhile. All three drains of a rolling restart then timed out
after 20 s, and left views without a standby. So any decrease now counts.

**Test.** `process::tests::continue_a_drain_until_it_makes_no_progress` in `crates/runtime`.

**Cost.** A rolling restart takes longer. A supervisor with the old stop timeout of 30 s still ends a long drain.
