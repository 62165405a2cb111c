# E11: a query without a claim or guard read a table whose policies it was to replace

**Symptom.** With `rooms` in `replaced_by_queries`, `SELECT * FROM rooms` was accepted, and returned every tenant's rows.

**Cause.** The setting was a promise about all queries, including later ones, and nothing checked it.

**Fix.** Such a query is refused unless it has `-- allow: public`. A guard needs no annotation, since it selects only constants. If a query
is named `public`, the line still names that guard, so no stored guard is lost. A PostgreSQL source refuses a stored query alone, when it compiles
the stored files. The simulated primary stores no `livejoin.toml`, so there the rule applies from the next deploy.

**Second fix.** An independent model showed that any use of a claim passed, as in `SELECT *, owner = :jwt_sub FROM rooms`, or in one branch of a union.
Each use of the table now needs a condition that depends on a claim, in its own block or an enclosing one.

**Third fix.** With the simulated primary, `finalize-upgrade` refuses until the next deploy if a stored query reads a claim and has a table that no claim restricts. `540a432` accepted
no other unrestricted query, except through a declared filter, which counts too.

**Still open.** `0a24ba4` also accepted a query without any claim. Its stored form equals that of any public query, so only a deploy before every finalization would find it, which
would add a step for all users. The expected failure is `refuse_to_finalize_with_a_stored_query_that_has_no_claim`.

**Not checked.** Whether the claim restricts the right rows.

**Test.** `refuse_an_unrestricted_query_of_a_table_whose_policies_are_replaced` and `finalization.rs` in `sql`.
