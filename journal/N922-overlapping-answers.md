# N922: overlapping `fetchRows` calls can resolve out of version order

**Found by** an independent model that tested the fix of [N722](N722-first-result-below-a-second-answer.md). It is older than that fix.

**Symptom.** A slow call resolves after a call that was made later, with a lower version. Each answer is exact, and at or above all that had resolved before its own call.

**Cause.** A request names the highest version that the client had seen when it was sent.

**Not fixed.** No fix has been attempted. Repeating the slow request would not end while a faster query is polled. Resolving in the order of the calls would make each
wait for the slowest one, and an earlier call can have the higher version too.

**Test.** The expected failure "N922: is not below that of an overlapping call that has already resolved" in `fetch-rows.test.ts`.
