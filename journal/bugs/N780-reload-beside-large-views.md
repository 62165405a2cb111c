# N780: the reload of an input beside large views exceeds `RLIMIT_DATA`

**Found by** the developer who varied the case of [N682](N682-rows-from-bases-are-not-counted.md). It also occurs without that fix.

**Symptom.** An engine had a budget and an `RLIMIT_DATA` of 512 MiB, and a connected tab's views had brought it to 350 to 410 MiB. A deploy on the built-in primary read a
further column. The engine failed to allocate memory, in one run 1.5 s after the deploy. The other engine survived each time. Without `RLIMIT_DATA`, two runs peaked
at 462 and 472 MiB, within the budget.

**Cause.** The node measures resident memory, but `RLIMIT_DATA` counts mappings. In a rerun those exceeded it by 65 to 120 MiB: 41 MiB outside the allocator's arenas, and the
untouched parts of its pages. So the engine aborted at 75 to 84% of the budget, before or just after it starts to end views at 80%. The reload is only what adds the last
megabytes: the store's threads map pages for their sorts, and the resumes of the ended views then build their state beside the new views. If the other engine takes over
the views, it can abort too.

**Failed attempts.** A quarter of the load's queue under memory pressure: two of five runs still aborted. A 64th of it, so that one thread sorts at a time: resident memory
then grew by only 8 MiB, but the mappings by 29 MiB, and three of three runs aborted. Neither change was kept.

**Repeated** after the pool was limited to 70% of the budget. Each team had 25,000 rows of 500 bytes and two views of an aggregate over a join. Teams were added until the
pool was nearly full, and a deploy then read a further column. These are single runs of a development build on a shared machine, in MiB.

| Budget | `RLIMIT_DATA` | Pool | Before the fix | Pool | After |
| --- | --- | --- | --- | --- | --- |
| 512, then 384 | 512 | 358 | Both engines abort | 154 | No abort in 2 runs; 450 mapped |
| 1,024, then 768 | 1,024 | 717 | Both engines abort | 384 | No abort in 2 runs; 811 mapped |
| 512 | none, or 1,024 | 358 | 570 to 664 resident | 205 | 444 to 505 resident, in 3 runs |
| 1,024 | none | 717 | 959 resident | 640 | 931 resident |
| 2,048 | none | 1,434 | 1,693 resident | the same | |

So there was a second cause, which a container's limit would meet too: most of the overhead is fixed. Resident memory peaked at about 230 MiB plus 1.3 times the live bytes,
and 30% of a small budget does not cover that. With `MIMALLOC_PURGE_DELAY=0` and purges of 64 KiB, the peak at a budget of 512 fell from 641 to 505 MiB, but the mappings did
not, and that gives up huge pages.

**Fix.** An engine's pool leaves 384 MiB of its budget, but has at least 40% of it. Budgets from 1.25 GiB on are unchanged. Any budget is at most three quarters of `RLIMIT_DATA`.

**Cost.** A small engine holds fewer views. A reload in a full pool ends the largest lanes with `unavailable`. The writer could not refuse that deploy: it knows neither the
engines' pools nor the size of their views after the reload.

**Test.** `subtract_the_overhead_only_from_a_small_budget` in `crates/cluster` and `keep_any_budget_below_the_limit_on_mappings` in `crates/runtime` check the two rules.
The margin on real processes is too narrow for a test that never fails by chance.
