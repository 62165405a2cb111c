# A2: `WHERE` typed a parameter before the select list

**Found by** an independent model that tested the SQL layer.

**Symptom.** In `SELECT created_at >= :since::timestamptz ... WHERE due_on >= :since::date`, the parameter became a date and
lost its time.

**Cause.** The binder inferred types in its own order of clauses. `HAVING`, `DISTINCT ON`, window definitions, `WITH`,
`OFFSET` and the left operand of `IN` were out of PostgreSQL's order too.

**Fix.** The inference pass follows PostgreSQL's order (`binder/parameter_types.rs`). If the statement does not bind that
way, as `SELECT cardinality(:ids) ... WHERE id = ANY(:ids)` does not, `WHERE` goes first. PostgreSQL refuses those
statements, so no result can differ.

**Wrong guess.** Only swapping the two clauses would have typed window definitions before `WHERE`, whereas PostgreSQL
analyzes them last.

**Tests.** `infer_parameter_types_in_the_clause_order_of_postgres` in `differential`.

**Cost.** An invalid statement is bound twice. A parameter with conflicting uses may change its type.
