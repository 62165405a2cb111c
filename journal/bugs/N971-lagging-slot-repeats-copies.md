# N971: one hidden name copies its table at every advance of another slot

**Found** by an independent model that tested the fixes of migrations.

**Symptom.** After a shadowing, each advance of a lagging slot caused a copy and a reset: 15 of 15.

**Cause.** The fix of [A7](A7-hidden-catalog-changes.md) often knows only the horizon as the bound of an entry's deleter, and each advance passed it again.

**First fix.** After one such copy, the count is trusted until the horizon has passed every transaction that had ended by then.

**Fix.** That reopened a part of A7. A name is now bound at the deploy, so a shadowing copies nothing, and the count is deleted.

**Test.** `keep_the_schema_of_a_table_name_until_the_next_deploy`.
