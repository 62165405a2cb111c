# N282: `refreshToken` hid a failure of the token function

**Found by** an independent model that tested the newest fixes.

**Symptom.** Without a connection it resolved, and `fetchRows` then used the previous claims.

**Cause.** Only a connection fetched the new token, and a fix had just made the previous one usable after a failed refresh.

**Fix.** It always awaits the token.

**Test.** "refreshToken rejects without a connection too".

**Cost.** None.
