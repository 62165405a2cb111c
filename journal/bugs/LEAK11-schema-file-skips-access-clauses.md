# LEAK11, U29: `schema.sql` skipped clauses that restrict a role

**Found by** an independent model that tested policies on the simulated primary, and a review of the code.

**Symptom.** `CREATE ROLE ... IN ROLE` and `ALTER TABLE view SET (security_invoker)` had no effect, and hidden rows were sent. Neither had `WITH INHERIT FALSE`, `OWNER TO`, `DROP FUNCTION`,
default privileges, `EXECUTE` or `USAGE`. A replaced view under another spelling of its name kept its first definition.

**Cause.** The reader took the tokens that it knew, and skipped the rest.

**Fix.** Roles, owners and privileges follow PostgreSQL, with one identity per object. With a subscriber role, a statement about access that is not understood refuses the file. Without one it is
skipped as before, since a PostgreSQL source reads the same file only for its tables.

**Still open.** For Supabase's three roles, a file that neither creates the role nor mentions a privilege permits the relations of `public` and `storage`, as hand-written schemas expect
(`refuse_a_table_without_a_grant_to_a_role_that_has_a_name_of_supabase`). Any other role or schema needs its grants. The log stores the result of reading
the file and not the file, so the fix applies from the next deploy (`refuse_a_stored_unrestricted_query_of_a_table_whose_policies_are_replaced`).

**Test.** `schema_files.rs` in `differential`, which also reads `pg_dump`'s output.

**Cost.** A file that PostgreSQL would answer with "permission denied" needs the missing `GRANT`. A subscriber role that owns a table, or has `BYPASSRLS`, now bypasses policies as in PostgreSQL.
