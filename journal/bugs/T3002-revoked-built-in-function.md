# T3002: a built-in function ran without `EXECUTE`

**Found by** a review of the privileges, and confirmed against PostgreSQL under `SET ROLE`.

**Symptom.** After `REVOKE EXECUTE ON FUNCTION lower(text) FROM PUBLIC`, PostgreSQL refused a query that livejoin answered. `schema.sql` skipped that statement.

**Cause.** Only the privileges of user-defined functions were read.

**Fix.** The lookup of a name has the roles that may not execute one of its built-in functions, and the catalog check notices a change. With a subscriber role, `schema.sql` refuses such a `REVOKE`.

**Not checked.** The function behind an operator, a cast or a keyword, and a revocation that is undone before the next check. No row is exposed by that: each supported built-in function depends only on
its arguments, the time and the token, and the privileges and policies of all that it reads are applied.

**Test.** `refuse_a_query_from_the_commit_that_revokes_a_built_in_function`.

**Cost.** The revocation of one overload refuses the calls of all.
