# X1: another tenant's row failed a subscription, and the error quoted it

**Found by** a review of the admitted exceptions. An independent model then reproduced it.

**Symptom.** The tenant condition was a join or a subquery, and `WHERE` had `value::int > 3`. Another tenant's non-numeric
value ended the subscription, and the error quoted it. With `id = :id`, a client could choose the row. `LIKE :pattern` with a
final backslash leaked in the same way, since it fails only if the text starts with the rest of the pattern.

**Cause.** The planner applied each predicate as soon as its columns were defined. Predicates that can fail came last only
within one scan, and in no particular order among themselves.

**Fix.** Such a predicate is applied twice (`optimizer/fallible.rs`). `is_true_or_error(p)` keeps the early position and
never fails; `p` follows all joins and conditions of its block. Both agree unless `p` fails, so no result changes, and a row
that passes every other condition still raises its error. A lookup key that can fail, and a grouping, union or window with
such an expression, now follow the items that restrict them. Partial aggregation leaves such predicates above the join.

Where the planner still cannot put an expression after all conditions, it marks the plan, and errors of that plan omit quoted
text and numbers. The remaining shapes are a subquery with grouping, `UNION`, a window or `LIMIT` whose tenant condition is
outside and cannot enter it, and a tenant that is reached only through a failing join key. PostgreSQL fails on most of those too.

An unreadable value of a PostgreSQL source at first failed every view whose scan reached its row. Its row is now traced through the
stored rows of the following joins and filters, and fails nothing if one of them drops it without reading the value (`is_excluded_later`).

A row whose condition reads the unreadable value at first never reached the tenant's join. It now passes that condition, if its table has such values:
either a later join drops it, or its view fails, so no result contains it. The trace also leaves the right side of an inner join, per left row.
A `UNION ALL` passes on the operands of a fallible column, if a subquery on its other columns follows (`optimizer/union_columns.rs`).

**Open.** The view still fails if a page, a range or an aggregate reads the unreadable value before the tenant's join. Such a row has no position in its
index, and looking its matches up instead would depend on which keys a replica has in memory. The error names no key or cause
(`name_no_row_that_a_later_tenant_condition_may_exclude`). The fallible argument of a grouped subquery also still precedes a condition that cannot enter it.
Deferring that needs aggregates whose error is a value. The expected failures are `ignore_an_order_on_an_unreadable_row_that_a_later_join_excludes` and
`ignore_an_invalid_value_in_a_group_that_a_subquery_excludes`.

**Rejected.** Only moving the predicate to the end would make every `ILIKE` search join all rows first, and would not order
`team_id::text = :team` before `value::int > 3`. Only redacting the message would still end the subscription, which reveals
one bit per attempt. `MATERIALIZED` needs no meaning of its own.

**Tests.** `differential/tests/excluded_rows.rs` combines 26 statements, 13 tenant conditions and 3 selectors; 480
combinations failed before. `quote_no_value_of_a_row_that_a_later_condition_may_exclude` in `dataflow` covers the redaction,
and `fail_only_once_the_tenant_condition_includes_the_unreadable_row` and `ignore_a_condition_on_an_unreadable_row_that_a_later_join_excludes` the tracing.
`ignore_an_invalid_value_in_a_union_row_that_a_subquery_excludes` covers the union.

**Cost.** One more evaluation per matching row. A subquery that can fail and reads no claim may now join after a larger table.

**Regression.** At first, `is_true_or_error` hid a bound such as `i.created_at + interval '1 hour'`, so a range before another join
read its whole table. Ranges now look through it (`read_a_range_with_fallible_bounds_before_another_join`).
