# T202: a reload completed a deploy that had to fail

**Found by** an independent model that tested the operator's tools.

**Symptom.** A reload started while a deploy was pending whose table could not be copied. The deploy reported success, and the unchanged queries of that table waited.

**Cause.** A reload adopted every pending deploy before it had copied a row, and a snapshot omits a table that it cannot copy.

**Fix.** The deploy stays pending and continues on the new stream, where it can fail. A reload adopts it only as a remedy: for the first snapshot, or if the
deployed queries cannot be published or their last snapshot was refused.

**Test.** `fail_a_deploy_whose_copy_fails_although_a_reload_starts_while_it_is_pending`.

**Cost.** A table of which the deploy reads a further column is copied twice. A deploy that is adopted as a remedy can still return while a table waits.
