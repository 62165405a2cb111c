# N139: an unusable resume token lifted the bound of `describe`

**Found by** an independent model that tested the clients.

**Symptom.** A `subscribe` with a malformed handle was answered below the version of the previous connection.

**Cause.** The gateway left the bound to the engine if an entry had a token at that version, but no engine enforces an unusable one.

**Fix.** Only a well-formed token of the same log counts.

**Test.** `keep_the_previous_version_beside_an_unusable_token`.

**Cost.** None.
