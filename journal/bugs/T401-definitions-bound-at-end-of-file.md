# T401: `schema.sql` bound a view or policy against the end of the file

**Found by** an independent model that tested access rules on the simulated primary.

**Symptom.** After `CREATE VIEW profiles AS SELECT * FROM users`, a later `ADD COLUMN password_hash` was sent through the view. A later column captured a policy's outer name, and a later
overload its call, so hidden rows were sent.

**Cause.** A definition is kept as text and bound against the final schema. PostgreSQL binds it when it is declared. Only the schema of an unqualified name was compared.

**Fix.** Each definition records what its names could refer to, and the file is refused if that differs at its end: columns, overloads, types and schemas. The comparison reads tokens and errs
toward refusal. Binding each definition against the schema of its own line would accept more files, but the stored application has one schema, so it needs a new format.
Calls between the first and last comment of `pg_dump` are exempt from each other's overloads, since it prints them with exact casts.

**Still open.** Without a subscriber role the file is not refused, so such a view has the later column, unlike in PostgreSQL.
The expected failure is `omit_a_later_column_from_a_view_without_a_subscriber_role`.

**Test.** `bind_each_definition_where_it_is_declared_or_refuse_the_file` in `schema_files.rs`.

**Cost.** Such a view must list its columns, or be declared again after the change.
