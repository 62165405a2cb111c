# U20: a change of claims was reported as `expired`

**Found by** an independent model that tested [routes](../tab-routes.md).

**Symptom.** A subscription that opened just before a claim changed was reset with `expired`.

**Cause.** A handle has the query's fingerprint and a checksum, but no claims, so a resume with other claims only mismatches. A new tab resumes when it moves to its partition's gateway. This is from reading the code; the first run was not repeated.

**Fix.** The client knows the claims of its rows, and reports `query_changed`.

**Test.** `a resume with other claims is reported as query_changed`.
