# `current_role` could read a column

**Found by** an independent model that tested the SQL layer, as a lead. A comparison with PostgreSQL confirmed it.

**Symptom.** Unquoted `current_role` and `current_schema` read a column of that name, whereas PostgreSQL returns the
session's value. Likewise, `0b101` was `0 AS b101`.

**Cause.** The parser treats these tokens as ordinary names.

**Fix.** Both keywords, and a name directly after a number, are refused.

**Tests.** `refuse_tokens_that_postgres_does_not_read_as_names` in `sql`.

**Cost.** Such a column needs quotes or a qualifier.
