# A failed `refreshToken()` discarded a valid token

**Found by** an independent model that tested the TypeScript client, as a lead.

**Symptom.** After it, the client could neither reconnect nor run `fetchRows` until the token function worked again.

**Cause.** The call emptied the cache before it had a replacement.

**Fix.** It only marks the token's refresh as due. The token stays usable until it expires, as it already did on an open connection.

**Test.** "a failed refreshToken keeps the valid token for a reconnect, and is repeated".

**Cost.** None.
