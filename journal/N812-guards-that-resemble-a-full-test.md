# N812: `check` accepted further guards that one element satisfies

**Found by** an independent model that tested the fix of N745.

**Symptom.** Seven guards were deployed that let a client read another project by adding it to a list. The likeliest was `CASE WHEN :ids = '{}' THEN
true ELSE EXISTS (...) END`.

**Cause.** The analysis ignored the later results of a `CASE`. It also accepted any expression of the array, and any second aggregate, as its total, and
ignored a `LIMIT` and an alternative that it did not recognize.

**Fix.** Each value now records whether it reads elements, and whether it may read only some.

- A `CASE` is a disjunction of its branches. An alternative that is known to ignore some elements voids the others.
- A total is an expression that is not known to be below the array's length, or an aggregate of rows that no claim and no `LIMIT` has removed. The same holds for
  the rows of `bool_and`. A claim does not count if the guarded query has one too, or another tested parameter.
- A column above a `LIMIT` tests only some elements, and a comparison of the array with itself tests none.

**Sound guards.** Earlier fixes refused `array_remove(:ids, 0) = :jwt_ids`. It exempts one constant that its author chose, as the accepted
`:ids <@ (:jwt_ids || 0)` does, so it is accepted again. So are `CASE WHEN :jwt_is_admin THEN true ELSE ... END`, `IS TRUE`, and the count of an outer join.
Comparing the claims of two aggregates was considered and rejected: it refuses a cross join with the user's own row.

**Open.** Refusing every unrecognized alternative also refused sound guards ([N980](N980-sound-alternatives-are-refused.md)), so that rule was reverted. An alternative
that compares `max` or the row of a `LIMIT 1` is accepted, also as the first condition of a `CASE`. So is `bool_and` over the client's own rows if the query has a claim
that excludes no row. The expected failures are `refuse_an_alternative_that_compares_the_value_of_one_row` and `refuse_a_test_of_own_rows_if_the_query_only_selects_a_claim`.

Three further forms are accepted, as by `76a3214`, although `fada124` refused them: any other unrecognized first condition of a `CASE`, the alternative
`array_remove(:ids, :jwt_id) <> :ids`, and a test of one element beside `(:ids || 0) <@ ARRAY(...)` over rows that no claim restricts. Their expected failure is
`refuse_an_array_expression_that_one_element_satisfies`.

**Tests.** `refuse_guards_that_only_resemble_a_test_of_every_element` and `accept_guards_that_test_every_element_of_an_array` in `crates/sql`.

**Cost.** A sound guard that inspects only the first row of a deliberate order needs `with :ids`. Whether a test of every element is the intended one
remains [N135](N135-optional-and-list-parameters.md).
