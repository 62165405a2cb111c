# `fetchRows` ignored its signal while the token function hung

**Found by** an independent model that tested the TypeScript client, as a lead.

**Symptom.** An aborted call stayed pending for up to 15 s, and then failed with `token_failed`.

**Cause.** Only `fetch` got the signal.

**Fix.** The wait for the token ends with the signal too. The token request continues, since other callers share it.

**Test.** "fetchRows is aborted while the token function hangs".

**Cost.** None.
