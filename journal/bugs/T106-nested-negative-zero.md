# T106: a change between 0 and -0 inside an array was dropped

**Found by** an independent model that tested the clients.

**Symptom.** The live row kept `{0}` after an update to `{-0}`.

**Cause.** `JSON.stringify` prints both as 0.

**Fix.** Nested values are compared by `formatRow`, which tells them apart.

**Test.** `a change of the sign of a nested zero is a change`.
