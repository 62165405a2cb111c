# TOOL9: a first `mutate` without a gateway never settled

**Found by** an independent model that tested the clients.

**Symptom.** The call was pending after 5 minutes.

**Cause.** The timeout was checked only while `livejoin.mutations` had rows.

**Fix.** Each mutation has a timer.

**Test.** `random-history.test.ts`.
