# LEAK7: a policy that changed during a copy applied to earlier versions

**Found by** an independent model that tested queries and row level security.

**Symptom.** A client got a row's confidential title, although the transaction that made the row visible had also redacted it.

**Cause.** The wait was stored in one live copy of the query's tables. Without one it was dropped, on the assumption that a new copy is newer than the catalog.

**Fix.** The wait [belongs to the query](../proven-intervals.md).

**Test.** `apply_a_function_to_no_earlier_version_of_a_table_that_is_being_copied`.

**Cost.** As for [LEAK6](LEAK6-reverted-definition.md).
