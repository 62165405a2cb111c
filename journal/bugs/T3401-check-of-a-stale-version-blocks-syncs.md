# T3401: a wait on a stale connection kept later waits from sending `sync`

**Found by** an independent model that tested the fix of [T2704](T2704-stale-connection-confirms-a-lost-commit.md), which had caused it. It was never released.

**Symptom.** After one `waitForVersion` on a stale connection, later ones took 13 s instead of 2 ms, until an unrelated update.

**Cause.** The `sync` that asks whether a reached commit was discarded gets no answer if it was kept. It was recorded like a request for an update, which suppresses all higher ones until it is answered.

**Fix.** That `sync` has its own record, and asks for the highest such commit.

**Tests.** `a wait on a stale connection does not keep a later one from asking for its version` and `a stale connection rejects each discarded commit above a kept one`, in `waiters.test.ts`.
