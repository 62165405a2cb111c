# A24: hello carried the token from before a refresh

**Found by** an independent model that tested the clients.

**Symptom.** After `await refreshToken()` during a handshake, new queries were `live` with the previous team's rows.

**Cause.** The attempt chose its token before it opened the socket, and `refreshToken` did nothing for a socket that was not open.

**Fix.** `refreshToken` stores the token in the attempt, and `hello` uses it.

**Test.** "hello has the token of a refresh during the handshake".

**Cost.** None.
