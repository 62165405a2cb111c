# N721: a tab that did not read missed that a rewind had discarded its access

**Found by** an independent model that tested the gateway. It is a variant of [N548](N548-blocked-tab-misses-a-revocation.md).

**Symptom.** While a tab did not read, a rewind discarded its grant. Access was granted again 8 s later, and the tab got no `forbidden`. Nothing leaked.

**Cause.** A guard's change without rows was not recorded as a denial if it had a fork's version. It was left to a check that reads an attached cursor's changes,
but the cursors of a blocked connection are suspended.

**Fix.** The result at a fork is the surviving one, so a delta or an answer without rows is a denial there too.

**Test.** `end_a_blocked_subscription_whose_grant_a_rewind_discards` in `crates/gateway`.

**Cost.** None.
