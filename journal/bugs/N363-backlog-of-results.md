# N363: a backlog of first results never completes, and delays other tenants

**Found by** an independent model that checked recorded histories.

**Symptom.** At 100 Mbit/s, two tabs with 250 views of 235 kB each got no answer, and another tenant's deliveries waited 13 to 19 s.

**Cause.** An engine queued up to 32 MiB of results below 256 KiB on a link, ahead of every delta and frontier. The link then lagged, and
its views moved as in [N361](N361-result-alternates-between-replicas.md).

**Fix.** Results and chunks need room in the link's `SendWindow`, which holds what the link has been measured to deliver in one round trip
plus 150 ms. The gateway acknowledges them with `Pong`. Waiting fetches are in a fair queue per link, so each tenant gets the same bytes.
The tabs are answered after 10 s, and the other tenant waits 0.4 s.

**Still open.** At 2 Mbit/s, with 30 results of 235 kB, other tenants waited 4.9 s. So a result above twice the window is now sent in chunks,
unless the link has other withheld events. That did not suffice: the backlog completes, but other tenants waited 5.1 s, and 1.5 s with 16 results.
Later runs delayed them by under 1.7 s with one or two engines, and by 1.2 and 9.3 s with three. The smallest windows of three links exceed the shaper's queue of
41 kB, so TCP probably stalled on dropped packets. The expected failure `fit_the_windows_of_three_links_into_the_queue_of_a_slow_bottleneck` shows only that excess.

**Limit.** Deltas below 256 KiB are not paced, so one commit that changes hundreds of views by that much may still fill a slow link.

**Tests.** `answer_another_tenant_within_2_s_behind_a_backlog_of_results_on_a_slow_link` in `crates/simulation`;
`use_the_rate_of_a_link_and_keep_its_queue_short` in `crates/engine`.

**Cost.** The link protocol has two new messages. After 1 s without results the window is 32 KiB, and it grows at most fourfold per round
trip. In a model with a round trip of 400 ms, that delays a transfer at 100 Mbit/s by 5 s. The effect at peak load was not measured.
