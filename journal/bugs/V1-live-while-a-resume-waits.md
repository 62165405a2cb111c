# V1: a tab was live while its resume waited

**Symptom.** In the demo, `comments` was held, someone commented, and the gateway was killed. The tab reconnected and showed "Live" over rows that were 68 s old, and the staleness
metrics were 0. A tab that opened during the hold showed "Live" too.

**Cause.** The resume waited for the held stream. A gateway measured a connection's lag only by its active subscriptions, and gave one without any the highest frontier of its links.
With suspension a waiting resume was reported, but the demo turns that off. The client kept each result `stale`, but its connection state had no staleness from the moment that the socket opened.

**Fix.** A `subscribe` that has waited for 2 s without a suspension makes its connection stale, which the metrics count. With suspension, it is suspended instead if other subscriptions are active.
`current` follows the answer in the same write. The client derives its connection's staleness in one place, which includes rows that have not resumed.

**Tests.** "stay stale while a resume or a first result waits for a held stream" in `browser.test.ts`, "a new connection is stale until its resume is answered" in `staleness.test.ts`,
and `report_a_resume_or_first_result_that_waits` in `crates/gateway`.

**Cost.** Without suspension, a first result that takes over 2 s marks the connection's other results as stale meanwhile.
