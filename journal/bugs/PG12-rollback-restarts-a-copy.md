# PG12: the rollback of a large transaction restarts a running copy (open)

**Found by** a reviewer of the source, and confirmed by a test.

**Symptom.** A table's copy starts again whenever a transaction above 16 MB that has written to it rolls back. Such rollbacks at a shorter interval than the copy takes delay its queries or a deploy without a bound.

**Cause.** During a backfill, an open transaction writes to the staged rows at once, so that an update which omits a TOAST value can be patched into a row that the copy delivers later. The stage has no undo.

**State.** Open. Keeping those writes apart until the commit needs the patches kept apart too, and slices that are ordered with the directly staged writes of later commits. That was not built.

**Test.** The expected failure `continue_a_copy_after_the_rollback_of_a_large_transaction`.
