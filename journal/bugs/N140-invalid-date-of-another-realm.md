# N140: an invalid `Date` of another frame became NULL

**Found by** an independent model that tested the clients.

**Symptom.** It switched an optional filter off, as in [A25](A25-invalid-date.md).

**Cause.** The test was `instanceof Date`.

**Fix.** It tests the object's class tag.

**Test.** "an invalid date is not sent as null".

**Cost.** None.
