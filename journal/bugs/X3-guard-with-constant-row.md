# X3: a guard that always had a row was accepted

**Found by** an independent model that tested the clients.

**Symptom.** `SELECT EXISTS (...) UNION SELECT EXISTS (...)`, a union of counts and `VALUES (EXISTS (...))` allowed everyone.

**Cause.** The check reused the optimizer's `is_never_empty`, which stops at unions, groupings, limits and filters.

**Fix.** `guard/rows.rs` follows every operator, and also recognizes conditions that always hold, such as `count(*) >= 0` and
`EXISTS (SELECT count(*) ...)`. The same mistake with a `FROM` clause, `SELECT is_admin FROM users WHERE id = :jwt_sub`, is
refused too: a guard may select only booleans if one of them is known to be true. The general question is undecidable, so the
analysis is not complete.

**Tests.** `refuse_a_guard_whose_condition_removes_no_row` and its counterpart in `sql/tests/guards.rs`.

**Cost.** A guard that selects an irrelevant boolean must select something else.
