# N950: a restart after a large unpublished commit reloads

**Found** by an independent model that tested the fixes of N702, N705 and N846.

**Symptom.** On a server that refuses physical replication, a restart right after a transaction of over 16 MB on unpublished tables caused a reload.

**Cause.** The fix of [N702](N702-lost-commit-above-the-anchor.md) kept keepalives from passing the anchor, but not a streamed commit without rows, which cannot be an anchor.

**Fix.** Wherever a keepalive may not advance the log, such a commit does not either. It requests a marker.

**Test.** `continue_after_a_restart_that_follows_a_large_unpublished_commit_without_physical_replication`.

**Cost.** A wait for such a commit takes up to about 0.1 s more.
