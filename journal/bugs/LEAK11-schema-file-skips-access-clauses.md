# LEAK11, U29: `schema.sql` skipped clauses that restrict a role

**Found by** an independent model that tested policies on the simulated primary, and a review of the code.

**Symptom.** `CREATE ROLE ... IN ROLE` and `ALTER TABLE view SET (security_invoker)` had no effect, and hidden rows were sent. Neither had `WITH INHERIT FALSE`, `OWNER TO`, `DROP FUNCTION`,
default privileges, `EXECUTE` or `USAGE`. A replaced view under another spelling of its name kept its first definition.

**Cause.** The reader took the tokens that it knew, and skipped the rest.

**Fix.** Roles, owners and privileges follow PostgreSQL, with one identity per object. With a subscriber role, a statement about access that is not understood refuses the file. Without one it is
skipped as before, since a PostgreSQL source reads the same file only for its tables.

**Stored applications.** The log stores the result of reading the file and not the file, so the fix needs a deploy. `finalize-upgrade` refuses until this release has deployed an
application that has a subscriber role. Refusing its queries instead would end every subscription during the upgrade. The primary's `--app` directory is no evidence, since it can be outdated.

**U29.** For Supabase's three roles, a file that neither creates the role nor mentions a privilege permitted every relation of `public` and `storage`, and every schema. Now a table
needs row level security, whose policies then state what the role reads, and only Supabase's own schemas are usable.

**Still open.** Such a file still permits its views (`refuse_a_view_without_a_grant_to_a_role_that_has_a_name_of_supabase`). Supabase does the same, so the file has two meanings, and
nothing in it tells which one the author had in mind. Assuming no privilege refuses every query of the corpus's chat application. Assuming none on views refuses the files that
first showed [LEAK1](LEAK1-definition-at-another-reference.md). One `GRANT` or `CREATE ROLE` ends all assumptions.

**Test.** `schema_files.rs` in `differential`, which also reads `pg_dump`'s output; `finalization.rs` in `sql` and among the PostgreSQL tests.

**Cost.** A file that PostgreSQL would answer with "permission denied" needs the missing `GRANT`. A subscriber role that owns a table, or has `BYPASSRLS`, now bypasses policies as in PostgreSQL.
