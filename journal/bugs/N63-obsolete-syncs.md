# N63: obsolete sync requests withheld every subscribe

**Found by** an independent model that tested the fixes of the gateway and the client.

**Symptom.** A client waited for more commits per second than `--max-request-rate`. A new query stayed `loading`.

**Cause.** The fix of H31 queued a `sync` per wait without a bound, even after an ordinary update had ended that wait.

**Fix.** The waiters, like the store, are asked for requests only while the queue is empty.

**Test.** "waits above the gateway's rate do not delay a subscription".

**Cost.** None.
