# T2701: a user whose policy fails could search hidden rows

**Found by** an independent model that tested row level security. It is in `540a432` too.

**Symptom.** The policy was `team_id = (SELECT team_id FROM members WHERE user_id = auth.uid())`, and the user had joined a second team. A search with `title ILIKE :value` failed if a hidden row
matched, and was empty otherwise, so the user read that row one character at a time. A `sub` that is no UUID did the same. PostgreSQL fails for every value.

**Cause.** A row whose policy fails is [undecided](../errors-as-values.md), and the query's own conditions could still exclude it.

**Fix.** From cluster version 13 on, a plan has a *policy check*: the parts of its policies that depend only on claims and uncorrelated subqueries, and that can fail. It runs once per view,
and its error precedes all others, since the choice of the message would reveal matches too. With a subscriber role, a view or a set function that reads as its owner and
has a condition on a claim gets such a check too.

| Option | Why not |
| --- | --- |
| Hide an undecided row | An unreadable value would silently drop a row, and a failure below `NOT EXISTS` would admit one |
| As PostgreSQL, evaluate the policy before each condition that is not leakproof | Searches and ranges of `numeric` would lose their indexes under nearly every policy, and `title >= :value` would still leak |
| Evaluate each uncorrelated subquery again | The main plan can confine one to the view's partition, and the copy would replicate its table. The check evaluates only those that rows can fail, or that decide whether a failure matters |

**An independent test** compared 72 policies with PostgreSQL, also as views and functions. These finds are fixed, and have cases in `failed_policies.rs`:

| Find | Cause |
| --- | --- |
| T3403: the search still worked if the subquery read `now()`, or was the base of a recursion | A time bound was not fixed, and a recursion's column lost the tests of its branches |
| T3404: `SELECT s::uuid WHERE s ~ ...` failed, and so did a helper that a view's `CASE` skips | A column's test ignored the conditions of its block, and a nested function kept a check of its own |
| T3405: a table of memberships was replicated | The check evaluated a subquery only to skip a cast that this subquery has too |

It also showed that a failing element of a claim's array, an invalid `LIKE` pattern in a claim, and a scalar subquery that reads the row of another subquery have no check. They stay open: `fail_for_all_parameters_if_the_pattern_in_a_claim_is_invalid`.

**Still open.** The check covers no failure that depends on a stored value of the restricted row, or of a correlated subquery, as in `team_id IN (SELECT value::int FROM settings ...)`. Only the rows that the query
selects are read, and a subquery that predicts the failure for all others [took 20 s instead of 0.04 s](N981-failure-test-scans-the-inner-table.md). One that reads only the user's own rows would
be cheap, but would replicate a table of memberships that the query confines, for any policy that casts one of its columns. The expected failure is `fail_for_all_parameters_if_a_policy_fails_on_a_row_of_a_correlated_subquery`.

**Test.** `failed_policies.rs` in `dataflow`.

**Cost.** Each view evaluates a cast of its claims once more, and holds a second copy of such a subquery. A user whose policy can fail now also gets the error where PostgreSQL skips the
failing part, as for `is_public OR ...` on public rows, or on an empty table. That differs from PostgreSQL's result, so it stays open as the remainder of T3404. The expected failure is
`answer_if_no_row_reaches_the_failing_part_of_a_policy`.
