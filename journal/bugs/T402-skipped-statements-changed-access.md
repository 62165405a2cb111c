# T402: `schema.sql` still skipped statements that change access

**Found by** an independent model that tested access rules on the simulated primary.

**Symptom.** After `SET LOCAL`, `RESET ALL` or `SET SCHEMA`, another table was secured. A user-defined `=` or `length` in a policy, a recreated schema `public`, a `GRANT` without the grant option,
a database's owner and `REVOKE` on `f(_int4)` were ignored. Each sent hidden rows.

**Cause.** Every `SET`, and every kind of object that was not read, counted as harmless.

**Fix.** Only listed settings and kinds of objects are skipped. Any other has an effect that refuses the file if a definition could depend on it. The search path follows transactions, grant options
are recorded, and a signature that matches no overload is ignored only if it provably differs from each.

`\connect` resets the session, and is refused after an object. A query whose text could use such an operator or overload is refused at the deploy.

Without a subscriber role, the same check refuses only the queries that use such a view or function. A query with a declared filter counts as using each operator of a filter.
So does a `\connect` between objects, for the definitions after it.

**Test.** `schema_files.rs`: both generators, and `refuse_a_statement_about_access_that_is_not_understood_only_with_a_subscriber_role`; `refuse_only_the_queries_that_could_use_a_user_defined_operator_without_a_subscriber_role`.

**Cost.** With a subscriber role, a user-defined `=` refuses a file whose later definitions compare anything, unless an operand has a composite type or one of an extension.
