# N561: `check` refused a guard that tests a list with `<@`

**Found by** an independent model that tested the clients.

**Symptom.** `:ids <@ :jwt_projects` was refused as satisfied by one element. It is correct, and `76a3214` accepted it.

**Cause.** The analysis of array parameters did not know the containment operators.

**Fix.** It knows `<@`, `@>` and `&&`. The last keeps a subset test with an overlap as its alternative refused.

**Test.** `accept_guards_that_test_every_element_of_an_array` in `crates/sql`, and its counterpart for refusals.

**Cost.** None.

**Replaced** by [guards that are safe by construction](../guards.md), with their tests.
