# N83: an argument of any type made a parameter text

**Found by** an independent model that tested the fix of A2.

**Symptom.** `SELECT json_build_object('id', :id) ... WHERE id = :id::bigint` refused a number and returned a string.

**Cause.** Since the fix of A2 the select list is typed first, and a polymorphic argument falls back to text. The statement
still bound, so the order with `WHERE` first was not tried.

**Fix.** PostgreSQL infers no type from such an argument. The binder records these parameters and types them with `WHERE` first,
as the previous release did. All others keep PostgreSQL's order. An untyped parameter before `IN` again takes the common type of
the items; PostgreSQL infers that type or refuses the statement.

**Rejected.** Ignoring the polymorphic use would change the type of `:q` in `WHERE title LIKE concat(:q, '%') OR id = :q::int`.

**Tests.** `infer_parameter_types_that_postgres_cannot_determine` in `sql/tests/resolution.rs`.

**Cost.** Such a statement is bound twice more when it is compiled.
