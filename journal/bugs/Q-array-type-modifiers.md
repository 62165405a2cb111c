# `varchar(5)[]` lost its length

**Found by** an independent model that tested the SQL layer, as a lead. A comparison with PostgreSQL confirmed it.

**Symptom.** The reported type of `names[1]` and of `ARRAY(SELECT name ...)` lacked the length, precision or scale that
PostgreSQL reports. The values were right.

**Cause.** Both were resolved as polymorphic functions, whose results have no modifiers.

**Fix.** Both take the type of their operand.

**Tests.** `keep_type_modifiers_through_subscripts_and_array_subqueries` in `sql`.

**Cost.** None.
