# T401: `schema.sql` bound a view or policy against the end of the file

**Found by** an independent model that tested access rules on the simulated primary.

**Symptom.** After `CREATE VIEW profiles AS SELECT * FROM users`, a later `ADD COLUMN password_hash` was sent through the view. A later column captured a policy's outer name, and a later
overload its call, so hidden rows were sent.

**Cause.** A definition is kept as text and bound against the final schema. PostgreSQL binds it when it is declared. Only the schema of an unqualified name was compared.

**Fix.** The stored definitions list the statements that add columns, and each view, policy and parsed body has the number of those that follow it. The binder hides their columns from it.
A statement is bound with and without them, and only if that differs does it get another fingerprint, or a refusal before cluster version 13.
With a subscriber role, the file is refused if a definition's overloads, types or schemas differ at its end. Calls in the output of `pg_dump` are exempt from each other's overloads, since it prints exact casts.

**Rejected.** A scan of tokens for wildcards and captured names was the first fix, and refused safe files (T901). Rewriting a table as a subquery of its columns would change privileges and `GROUP BY`.

**Test.** `bind_each_definition_where_it_is_declared_or_refuse_the_file` in `schema_files.rs`, `omit_a_later_column_from_a_view_without_a_subscriber_role` and
`hide_a_later_column_only_once_the_upgrade_is_finalized`.

**Cost.** A statement with a hidden column is bound twice. The whole row of a view that later gets more columns is refused. A policy still sees the later columns of its own row, which can capture only a table's alias.
