# TIME8: a surge of new views delays first results and deliveries

**Found by** an independent model that [ran the benchmark at full size](../full-size.md).

**Symptom.** At ten times the peak's churn, open tabs waited 3.2 s, and new ones 19 s. The engines' event loops were 82% busy.

**Causes.**

1. A standby started whenever no new fetch waited, and its reads were not deferred. Long polls then made the engine count as lagging, and its new views went to the other replica.
2. A fetch waited for its own engine, even while the other replica had time for standbys.
3. A group of subscriptions that had waited was answered at a version up to 2 s old, so its next update was late.

**Fix.** Standbys start only in idle polls, the second replica takes queued fetches, and such a group is answered at a version under 1 s old. [The journal](../opening-tabs.md) has the rules and the figures.

**State.** Fixed. [At full size](../full-size-after-speed.md), `13b1adcf` had first results of at most 6.5 s and deliveries of 0.57 s, in one run. With only the first fix they took 24 s and 6.3 s, on two engines.
The cause of those deliveries was not confirmed.

**Tests.** `answer_a_surge_of_new_views_that_the_engines_hold_without_standbys` in `crates/simulation`. In `crates/gateway`, those of `sharing.rs`, and
`answer_at_a_recent_version_once_the_slow_subscription_of_a_group_is_removed`.

**Cost.** The share of views with a standby falls during a surge.
