# O14: one default made `check` refuse a whole dump

**Found by** an independent model that tested the SQL layer.

**Symptom.** `jsonb DEFAULT '{}'::json`, `text[] DEFAULT ARRAY[]::integer[]` and `CASE ... ELSE NULL END` were refused. So
were defaults that fail on evaluation, and syntax that the parser lacks.

**Cause.** The assignment casts were incomplete, and a default ended at the keyword `NULL` even inside `CASE`.

**Fix.** Both are corrected. A typed default that fails, and a delimited expression that does not parse, count as defaults
that only PostgreSQL can evaluate. A missing comma after a default is still an error.

**Tests.** `accept_every_default_that_postgres_accepts` in `sql`.

**Cost.** None.
