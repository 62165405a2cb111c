# TOOL6: two large results never rendered under Suspense

**Found by** an independent model that tested the clients.

**Symptom.** The page downloaded both results in turn, forever.

**Cause.** The first subscription ended 1 s after its result, and was too large for the cache.

**Fix.** A suspended component's subscriptions are held until it mounts, or no component waits any more.

**Test.** `the Suspense hook keeps a large result while its component waits for another one`.
