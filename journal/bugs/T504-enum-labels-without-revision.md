# T504: renamed labels of an enum applied to earlier versions

**Found by** an independent model that tested the PostgreSQL source.

**Symptom.** A policy cast to an enum that no replicated column has. Two labels swapped their names while the stream was behind, and a subscriber got a row that every commit had hidden.

**Cause.** The revision of a type had only its `pg_type` row, which `RENAME VALUE` does not update, and a fingerprint omits the labels.

**Fix.** The revision includes the type's `pg_enum` rows. Domains, composite types and array types by their own name need none, since a cast to them is refused.
Casts and operators are covered by the overloads' revision.

**The same mistake elsewhere.** A table's revision had only the columns with privileges of their own. An unread column that was renamed to a function's parameter, and back,
changed the meaning of that function's body unnoticed. The revision now has all columns. A table is a dependency only if a role's privileges apply to it, so this does not cover applications without row level security.

**Tests.** `apply_the_label_of_an_enum_that_only_a_policy_uses_to_no_other_version` and `notice_a_reverted_rename_of_an_unread_column_to_the_parameter_of_a_function`.

**Cost.** After `ADD VALUE` or `RENAME VALUE`, the queries whose definitions name the enum wait until the source has caught up.
With row level security, each check reads the columns of the tables twice.
