# N451: a subscription fails for a version below an earlier one-shot answer

**Found by** an independent model that tested the fix of [N381](N381-version-of-a-one-shot-answer.md).

**Symptom.** After `fetchRows` had succeeded, the same query ended with `query_failed` as a subscription on a lagging engine. `forbidden` is probably
affected too, which the client retries.

**Cause.** The client delays lower rows, but an error has no version, and an open connection has no way to state a minimum version for one
subscription.

**Fix.** None was built.

**Test.** The expected failure `N451` in `fetch-rows.test.ts`.
