# LEAK5: a function ran without `USAGE` on its schema

**Found by** two independent models that compared row level security with PostgreSQL's.

**Symptom.** A query called a `SECURITY DEFINER` function in a private schema, and got its rows. PostgreSQL denies the call.

**Cause.** Only relations had a test of `USAGE`. Similarly, `EXISTS (SELECT * ...)` tested no column privilege, since the binder drops its select list.

**Fix.** [The resolver](../name-resolution.md) requires `USAGE` for every kind of name, wherever PostgreSQL looks it up: in a query and a string body, but not in a view, a policy or a parsed body.
The wildcard of `EXISTS` needs the privileges for its columns.

**Tests.** `resolve_each_name_as_postgres_does_or_refuse_its_query`, `require_the_privileges_for_all_columns_of_a_wildcard_in_exists`.

**Cost.** A string body that calls `auth.jwt()` needs `USAGE` on `auth` for its role, as in PostgreSQL.
