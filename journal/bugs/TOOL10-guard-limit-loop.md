# TOOL10: the limit on guarded elements caused a request loop

**Found by** an independent model that tested the clients.

**Symptom.** The client repeated its request 300 times per second.

**Cause.** It took `too_many_subscriptions` for the limit on the count, and saw a free slot.

**Fix.** The request is repeated when another subscription ends, and otherwise with the backoff of the other refusals.

**Test.** `a query beyond the limit on guarded elements ...` in `stored-rows.test.ts`.
