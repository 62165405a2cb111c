# N960: the check for sentinel values refused correct guards

**Found by** an independent model that tested the fix of N135, which caused it.

**Symptom.** `check` refused `is_admin OR NOT :show_all` as the guard of `:show_all OR author_id = :jwt_sub`, and a guard that mentions an optional filter within a
project that it also tests. After an upgrade, such a stored query failed.

**Cause.** The check reused the analysis of arrays, in which a bare parameter reads all keys. It also ignored that another tested parameter can confine the query.

**Fix.** A separate check refuses only a provable leak: the sentinel returns the same rows that the guard denies by their key. Three other new refusals could not be
proven either. That of a boolean beside the client's key is removed. A `bool_and` or total over the client's own rows is refused only if no claim or tested
parameter may confine the query (N812). A comment that starts with `access` must refer to another query or a requirement (N84).

**Tests.** `accept_a_constant_that_disables_a_condition_if_the_guard_covers_it` and
`accept_a_guard_that_skips_only_the_elements_which_a_claim_excludes_from_the_query` in `sql`.

**Cost.** A sentinel in a guard with a join, a subquery or a second parameter is accepted, as in the previous release.

**Replaced** by [guards that are safe by construction](../guards.md), with their tests.
