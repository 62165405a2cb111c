# LEAK14: a move used the previous user's token

**Found by** an independent model that tested the clients.

**Symptom.** After `refreshToken()` during a move, the previous user's rows returned as `live`.

**Cause.** Only the current socket was given the new token. Its successor had read one before its handshake.

**Fix.** A socket reads the newest token when it sends `hello`.

**Test.** `random-history.test.ts`.
