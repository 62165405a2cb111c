# N386: an invalid date of a date library was sent as NULL

**Found by** an independent model that tested the clients and guards.

**Symptom.** An invalid Day.js, Luxon or Moment date as a parameter switched an optional filter off, so the query showed all rows.

**Cause.** Their `toJSON` returns `null`, as that of `Date` does, and only `Date` was checked.

**Fix.** An object that has `toJSON` and whose `valueOf` is `NaN` is sent as `"Invalid Date"`, which the gateway refuses with `invalid_params`.

**Test.** `json.test.ts`.

**Cost.** It caused [N560](N560-temporal-parameter.md).
