# N541: opening a large view delays the tabs that already have it

**Found by** an independent model that tested the promises.

**Symptom.** A second tab opened a view of 12 MB at 30 Mbit/s, and the first tab waited 3.4 s. After 20 cancelled requests of 5 MB, the link carried 104 MB
for nobody, and the first tab was late for 23 s.

**Cause.** A view's deltas follow its large first results on the link. The gateway did not tell the engine about a cancelled fetch unless the view closed.

**Fix.** The gateway sends `Cancel`, and the engine drops the fetch or the unsent part of its answer.

**Rejected.** Letting later subscriptions join the cancelled fetch: a connection that has advanced cannot.

A result that is not cancelled is [sent beside the view's events](../large-bodies.md).

**Tests.** `cancel_the_abandoned_fetch_of_a_view_that_stays_open` in `crates/gateway`; `send_no_more_of_a_cancelled_answer` in `crates/engine`;
`deliver_in_time_while_another_tab_opens_the_same_large_view` in `crates/simulation`.

**Cost.** The link protocol has one more message, and an engine keeps 24 more bytes per view and gateway.
