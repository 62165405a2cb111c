# N470: a writer that restarted with the files in use undid the next deploy

**Found by** an independent model that tested the fix of [N262](N262-older-edit-of-standby.md), which caused it.

**Symptom.** Release 2 was deployed through the API. One writer restarted with release 3, and then the other with release 2. The first deployed
release 3, and the second deployed release 2 again at its takeover.

**Cause.** The writer that started later kept its directory due, although that only held the files in use.

**Fix.** A directory outlasts another writer's deploy only if it differs from the files that this deploy replaces.

**Test.** `deploys::keep_an_edit_although_another_primary_has_restarted_with_the_files_in_use` in `crates/primary`.

**Cost.** None.
