# T2704: a stale connection confirmed a lost commit

**Found by** an independent model that tested the clients with PostgreSQL. It was a regression of [T2301](T2301-rewind-restores-access-without-a-guard.md)'s fix, and never released.

**Symptom.** With `suspension: false`, `mutate` and `waitForVersion` resolved for a commit that a failover had lost 5 s earlier.

**Cause.** Such a connection gets no version of the new timeline until the reload ends, only `stale`. The TypeScript client decided by the last version that it had received, however old that was.

**Fix.** While the connection is stale, silent or not resumed, the client confirms a commit only as it applies a new version. `waitForVersion` asks the gateway meanwhile, which refuses a discarded commit at once.

**Tests.** `a stale connection confirms no commit by a version that it received earlier` in `waiters.test.ts`, and `is outcome_unknown only after a new version, if the connection is stale` in `mutations.test.ts`.

**Cost.** A call that could have resolved during the staleness waits for the next update, or for `current`. The client of `540a432` keeps the flaw, for the duration of the reload.
