# N922: overlapping `fetchRows` calls can resolve out of version order

**Found by** an independent model that tested the fix of [N722](N722-first-result-below-a-second-answer.md). It is older than that fix.

**Symptom.** A slow call resolves after a call that was made later, with a lower version. Each answer is exact, and at or above all that had resolved before its own call.

**Cause.** A request names the highest version that the client had seen when it was sent.

**Fix.** A request whose answer is below a resolved one is repeated. That alone would not end while a faster query is polled, so other answers wait for the repetition, and all then resolve
in version order. A repetition may hang, so they wait at most 2 s, and twice as long for each further one.

**Rejected.** Resolving in the order of the calls. Each would wait for the slowest one, and an earlier call can have the higher version too.

**Tests.** "is not below that of an overlapping call that has already resolved" and the one after it in `fetch-rows.test.ts`.
