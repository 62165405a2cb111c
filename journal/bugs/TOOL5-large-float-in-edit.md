# TOOL5: an edit of a row with a large float threw

**Found by** an independent model that tested the clients.

**Symptom.** An optimistic edit of a row with 1e18 caused uncaught exceptions.

**Cause.** Rows were compared through the serializer for parameters, which refuses unsafe integers.

**Fix.** All comparisons of rows use `formatRow`.

**Test.** `an edit of a row with the value ... is shown` in `stored-rows.test.ts`.
