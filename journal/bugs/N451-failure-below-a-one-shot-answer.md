# N451: a subscription failed for a version below an earlier one-shot answer

**Found by** an independent model that tested the fix of [N381](N381-version-of-a-one-shot-answer.md).

**Symptom.** After `fetchRows` had succeeded, the same query ended with `query_failed` as a subscription on a lagging engine.
`forbidden` and `unknown_query` took the same path.

**Cause.** The client delayed lower rows, but not errors, which have no version.

**Fix.** If the connection was below the answer's version at the request or at the error, and no rows are shown, the client hides the error. It sends
`sync`, and repeats the request once the connection has reached that version. It does so once per request, so that polling with `fetchRows`
cannot hide an error for ever.

**Rejected.** A minimum version in `subscribe`: it needs new gateways, and does not cover an answer that arrives after the request.

**Tests.** "precedes the error" in `fetch-rows.test.ts`. On real processes, the case failed before, and passed in three of three runs.

**Cost.** A query that fails directly after `fetchRows` is evaluated twice, and its error takes up to two more round trips.
