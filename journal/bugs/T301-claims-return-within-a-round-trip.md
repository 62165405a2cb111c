# T301: a return to the first claims showed the rows of the second

**Found by** an independent model that tested the fixes of the clients and of confirmations.

**Symptom.** After `refreshToken()` to other claims, and back within one round trip, the other claims' rows were `live` for a moment.

**Cause.** The new claims were compared with those that the gateway had confirmed, and not with those on their way.

**Fix.** They are compared with the claims of every token since the last revocation.

**Test.** `a return to the first claims within one round trip shows no rows of the second`.
