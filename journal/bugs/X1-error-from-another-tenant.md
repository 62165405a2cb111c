# X1: another tenant's row failed a subscription, and the error quoted it

**Found by** a review of the admitted exceptions. An independent model then reproduced it.

**Symptom.** The tenant condition was a join or a subquery, and `WHERE` had `value::int > 3`. Another tenant's non-numeric
value ended the subscription, and the error quoted it. With `id = :id`, a client could choose the row. `LIKE :pattern` with a
final backslash leaked in the same way, since it fails only if the text starts with the rest of the pattern.

**Cause.** The planner applied each predicate as soon as its columns were defined. Predicates that can fail came last only
within one scan, and in no particular order among themselves.

**First fix.** Each fallible predicate ran twice, once muted, and the planner ordered fallible items last. Unreadable rows were traced through
later joins. That missed groupings, windows, pages and ranges. With `LIKE :prefix` before a cast, the status then disclosed another tenant's text.

**Fix.** [An error is a value](../errors-as-values.md), which only the result raises.

**Tests.** `ignore_an_invalid_value_in_a_group_that_a_subquery_excludes` and `ignore_an_order_on_an_unreadable_row_that_a_later_join_excludes`
were expected failures. See also `dataflow/src/tests/noninterference.rs` and `differential/tests/excluded_rows.rs`.
