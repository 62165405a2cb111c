# N974: a deploy's copy drops the wait for the catalog

**Found** by an independent model that tested the fixes of migrations.

**Symptom.** While the stream lagged, a migration shifted a query's alias list during a deploy's copy. About 20 earlier versions had the new meaning.

**Cause.** The fix of [N872](N872-early-drop-column.md) made only the live copy wait, and the staged one replaced it.

**Fix.** The staged copy inherits that wait.

**Test.** `apply_a_dropped_column_to_no_earlier_version_of_a_staged_copy`.
