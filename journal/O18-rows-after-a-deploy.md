# O18: a deploy replaced every unchanged row object

**Found by** an independent model that tested the clients.

**Symptom.** After a deploy changed a `LIMIT`, none of three unchanged rows was the same object.

**Cause.** The client matched the rows of a reset by key, and keys depend on the query's fingerprint and parameters.

**Fix.** A row with a new key reuses a removed row with equal values, each at most once. Deriving keys from the query's name was
rejected: it would invalidate every resume token, and would not cover a changed claim or join order. So `keys` still change with the query.

**Test.** "a reset that changes all keys reuses each equal row once" in `clients/typescript/test/rows.test.ts`.

**Cost.** A reset serializes each row whose key is new or removed.
