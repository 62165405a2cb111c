# Cost by query and tenant

**Problem.** A query of 13 s left no log line, and the dashboard could not name the tenant that had doubled an engine's memory.

**Decision.** The engine is its own sampling profiler. The dataflow has no clock, so it takes one sample per 256 rows of work, with the query and the tenant. The engine reads
its clock twice per poll, and divides that time among the poll's samples. Output is sampled per 4 KiB. Memory and disk are computed only for a report: each input is divided among
the lanes that read it, by their row counts.

| Rejected, not built | Why |
| --- | --- |
| A timer and a map update for each run of a plan | A run takes a few microseconds, and the dataflow would need a clock |
| A counter in each view | A report would visit every view instead of every lane |
| Prometheus series by tenant | Even the highest ten change all the time, so the number of series is unbounded |

**What failed.** At first each answer to a fetch was a sample of its own, and took all the time since the previous sample. `issue_detail`, with 25 small fetches per second, was then
charged 0.12 cores, more than the antagonist's 0.11. With one sampler for both it got 0.05, against 0.24.

**Check.** Single runs on a shared machine, of `livejoin bench --scale 0.005 --history-scale 0.05 --antagonist-scale 0.5 --cluster FILE` against `livejoin up`. The antagonist is team 202.

| Antagonist | First row of `livejoin top` | The next tenant |
| --- | --- | --- |
| `search-writes`, by time | `team_id=202`, `search`, 0.24 cores | 0.05 cores |
| `large-results`, by memory | `team_id=202`, `newest_page`, 36.5 MiB | 3.0 MiB |

The dashboard named the same pairs before the correction above. In `perf` profiles of those earlier runs, with a dashboard open, the accounting's own symbols had about 0.3% of the engines' samples, and all
reads of the clock 0.3 to 0.4%. That omits inlined code, and no run with and without the accounting was compared.

**Not done.** Output counts the bytes to gateways, not to tabs. The memory of a lane that tenants share is charged only to its query. `explain --analyze` has totals, and no row counts by operator.
