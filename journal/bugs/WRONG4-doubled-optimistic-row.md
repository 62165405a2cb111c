# WRONG4: an optimistic row showed twice

**Found by** an independent model that tested the clients.

**Symptom.** A `mutate` minutes after the previous one doubled a `live` row while a `fetchRows` answer was ahead of the socket.

**Cause.** The cached rows of `livejoin.mutations` stayed visible while their successors waited for that answer's version. They were paired with the connection's version, which proved a false absence.

**Fix.** `getResultVersion` returns the version of the rows that are shown.

**Test.** `random-history.test.ts`.
