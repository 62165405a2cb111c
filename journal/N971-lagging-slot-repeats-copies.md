# N971: one hidden name copies its table at every advance of another slot

**Found** by an independent model that tested the fixes of migrations.

**Symptom.** After a shadowing, each advance of a lagging slot caused a copy and a reset: 15 of 15.

**Cause.** The fix of [A7](A7-hidden-catalog-changes.md) often knows only the horizon as the bound of an entry's deleter, and each advance passed it again.

**Fix.** After one such copy, the count is trusted until the horizon has passed every transaction that had ended by then.

**Test.** `distrust_a_count_only_once_while_a_lagging_slot_advances` in `crates/postgres`.

**Cost.** A part of A7 is open again.
