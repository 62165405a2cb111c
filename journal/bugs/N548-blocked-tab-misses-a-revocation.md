# N548: a tab that did not read missed a revocation after a deploy or an engine restart

**Found by** an independent model that tested the promises. It is a variant of [O17](O17-revocation-within-a-record.md).

**Symptom.** While a tab did not read, a deploy or a rolling restart reopened its guard's view. Seconds later, access was revoked and granted again. The tab
got no `forbidden`. Nothing leaked.

**Cause.** The cursors of a blocked connection are suspended, and a closed view was fetched again only for the other cursors. The test found four more causes:

- The next suspension cancelled a guard's slow fetch, or dropped its answer without a row.
- A guard that a deploy had changed ignored denials until its connection had consumed a change.
- Replacing a guard dropped its unsent denial.
- A guard whose denial a rewind had discarded was not fetched again while its connection was blocked.

**Fix.** The guard of an active subscription is fetched whenever its view closes or its denial is discarded, and no suspension cancels that fetch. An answer
without a row is recorded as a denial when it arrives. A new guard counts the denials above its first answer, and inherits an unsent one.

**Failed attempt.** The first version lacked the rewind: a denied guard is not fetched when its view closes, so that view stayed closed.

**Test.** `end_a_blocked_subscription_whose_access_returns_before_or_after_its_guard_is_reopened`.

**Cost.** A failover, deploy or rewind also fetches the guards of blocked connections.
