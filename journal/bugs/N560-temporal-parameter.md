# N560: a Temporal date as a parameter threw an exception

**Found by** an independent model that tested the clients.

**Symptom.** `useLiveQuery` threw during rendering, which left the page blank.

**Cause.** The fix of [N386](N386-invalid-date-objects.md) called `valueOf` on every object with `toJSON`, and that of Temporal always throws.

**Fix.** `valueOf` is called only if `toJSON` has returned `null`.

**Test.** `json.test.ts`.

**Cost.** None.
