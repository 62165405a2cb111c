# N82: a join on an `IN` list lost its index

**Found by** an independent model that tested the fix of A3.

**Symptom.** `JOIN users u ON u.id IN (i.assignee_id, 1, 2)` compared all pairs and ended with `result_too_large`.

**Cause.** The fix of A3 made the list a disjunction. The planner has lookups for one array, but not for a disjunction with an
array, a literal or a value that can fail.

**Fix.** Types are resolved per item as before. If every comparison then has the same left operand and collation, the right
operands form one array again (`merge_equalities`).

**Tests.** `look_up_each_item_of_an_in_list` in `sql/tests/resolution.rs`. The tests of A3 are unchanged.

**Cost.** None.
