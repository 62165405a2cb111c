# T601: a burst of one tenant's large views was cancelled as a whole, at each retry

**Found by** an independent model that tested the new memory admission. It was a regression of that change.

**Symptom.** 64 users of one team opened a view of 15 MiB each, on an engine with room for 33. After 60 s one had a result.

**Cause.** Turns were per lane, but a lane hydrates 32 views together, and they finish together. A cancellation ended every view of about the largest size.

**Fix.** While hydrations need turns, the engine splits each large one: its largest view continues, and the other large ones lose their state and start again one at a time. New
small views still start beside them. A cancellation ends the running view, and the second one in a row also the deferred views, so they are not refused one by one.

**Tests.** `hydrate_the_large_views_of_a_split_hydration_one_at_a_time` and `end_the_deferred_views_with_the_second_cancelled_hydration` in `crates/dataflow`, whose seeded schedules
split hydrations too, and `answer_a_burst_of_one_tenant_and_then_admit_another` in `crates/livejoin/tests/applications/overload.rs`.

**Cost.** A split discards up to a third of the free bytes' worth of work.

**Open.** A view is refused only once the large views before it in its lane have finished. In the case above 31 users got a result, and refusals took 1.6 to 16.2 s in a debug build
on a busy machine, where the limit is 5 s. An earlier refusal needs an estimate of a view's size before it runs. The expected failure
`refuse_within_5_s_the_views_of_a_burst_that_do_not_fit` in `crates/simulation` shows this with a simulated cost per row.

The views of many tenants are refused late even if rows cost no time. In the simulation, 13 refusals came 0.5 s apart, the last after 13.1 s. That is the shortest duration of a
reclamation, so probably each refusal waits for its own. It was not run on real processes. Its expected failure is `refuse_within_5_s_the_views_of_many_tenants_that_do_not_fit`.
