# WRONG11: cached and preloaded rows ignored mutations

**Found by** an independent model that tested the clients.

**Symptom.** A cached result lacked a confirmed write, and preloaded rows did not show an edit before the first connection.

**Cause.** `mutate` evicted only the queries that it edited, and only at its start. Without a connection, no version was known to precede the commit.

**Fix.** Stored rows below a confirmed write are not shown. Every version that the client knows at the start of a mutation precedes its commit.

**Test.** `random-history.test.ts`. A related hang has `mutate resolves once the suspended result that it waits for has ended`.
