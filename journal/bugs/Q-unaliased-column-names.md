# Unaliased casts got other column names

**Found by** an independent model that tested the SQL layer, as a lead. A comparison with PostgreSQL confirmed it.

**Symptom.** `1::dec`, `1::float(10)`, `char varying`, `integer ARRAY`, a quoted enum and `(SELECT * ...)` were named
differently from PostgreSQL.

**Cause.** The name was derived from the spelling of the type, and from the syntax of the subquery.

**Fix.** It now comes from the resolved type, and from the bound subquery.

**Tests.** `name_unaliased_columns_as_postgres_does` in `differential`.

**Cost.** Those columns are renamed.
