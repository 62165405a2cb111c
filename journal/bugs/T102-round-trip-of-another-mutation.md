# T102: a committed `mutate` was rejected

**Found by** an independent model that tested the clients.

**Symptom.** During a slow download, the second of two mutations was rejected with `outcome_unknown`.

**Cause.** Any `description` counted as the round trip of every waiting mutation.

**Fix.** A round trip decides only the mutations that waited at its start. One that took over 1 s is repeated, with twice that bound, since a blocked gateway sends neither updates nor `stale`.

**Test.** `decides a mutation only by a prompt answer to its own round trip`.
