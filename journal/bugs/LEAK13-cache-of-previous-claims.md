# LEAK13: the cache returned a previous user's rows

**Found by** an independent model that tested the clients.

**Symptom.** A query that unmounted just before `refreshToken()`, or while the token function failed, later showed the previous user's rows as `stale`.

**Cause.** `refreshToken` emptied the cache once, and the subscription entered it afterwards. A routine refresh never emptied it. Preloaded rows, `keepPreviousData`, pending edits and running `fetchRows` calls had no check at all.

**Fix.** Rows [carry their claims](../client-row-validity.md), which are compared at each read.

**Test.** `random-history.test.ts`, and `stored-rows.test.ts`.

**Cost.** A change of claims resumes every subscription of the tab, and `refreshToken` waits up to 1.5 s for that.
