# A25: an invalid Date became NULL

**Found by** an independent model that tested the clients.

**Symptom.** A parameter such as `new Date("yesterday")` disabled an optional filter.

**Cause.** `Date.toJSON` returns null for an invalid date.

**Fix.** `stringifyJson` sends the text `Invalid Date`, which the gateway refuses with `invalid_params`. NaN and the infinities are
strings for the same reason. This came with the exact JSON numbers of `953ba5e`.

**Test.** "an invalid date is not sent as null".

**Cost.** None.
